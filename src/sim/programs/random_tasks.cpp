#include "sim/programs/random_tasks.hpp"

#include <map>
#include <numeric>

#include "runtime/task/worker.hpp"
#include "sim/programs/random_plan.hpp"
#include "sim/timeline.hpp"
#include "troth/troth.hpp"

namespace troth::sim {
namespace {

// All domains are in one process, so tasks name their step and look it up.
Plan plan;
std::uint32_t runs_so_far = 0;

using Word = std::uint64_t;

// Like a task that reads the clock, each run of a plain step leaves a different mark on what follows from it.
struct Mark {
  StepId step;
  std::uint32_t run;
};
constexpr std::size_t most_marks = 12;

// Its words count up from its digest, through all three arrays.
struct Value {
  std::vector<Word> head;
  buffer<Word> middle;
  buffer<Word> tail;
  std::vector<Mark> marks;
  std::vector<buffer<Word>> tables;  // mostly none; their words count up from their size
};
using Futures = std::vector<future<Value>>;

}  // namespace
}  // namespace troth::sim

// In a third of the programs handles are subscribed, whether or not their values turn out tiny.
template <>
bool troth::detail::has_small_values<troth::sim::Value>() {
  return sim::mix(sim::plan.steps.back().salt, 1) % 3 == 0;
}

namespace troth::sim {
namespace {

struct Box {
  Futures contents;
  future<Box> inner;
};

hints hints_of(StepId id, std::uint64_t turn) {
  Dice dice(mix(plan.steps[id].salt, turn));
  const std::uint64_t row = dice.below(1000);
  const std::uint64_t column = dice.below(1000);
  hints drawn{.place = dice.among(
                  {place(), anywhere(), on_node(row), on_machine(row), on_machine(id), tile(row, column)}),
              .pinned = dice.one_in(6),
              .any_worker = column % 4 == 0};
  if (plan.steps.back().salt % 3 != 0 && dice.one_in(2))
    drawn.priority = std::int64_t{dice.between(0, 6)} - 3;
  if (dice.one_in(12)) drawn.team = part(row % 3, 3);
  drawn.group = dice.one_in(2 + plan.steps.back().salt % 16);
  if (plan.steps.back().salt % 5 == 0) drawn.may_group = static_cast<stage>(row % 4);
  return drawn;
}

void take_time(StepId id, std::size_t parts = 1) {
  spend(plan.steps[id].takes / parts);
  if (plan.steps[id].reads_mount) read_mount();
}

// Gathers what a step reads.
class Reading {
 public:
  explicit Reading(StepId id) : id_(id), digest_(plan.steps[id].salt) {}

  void add(const Value& value) {
    const Step& input = next_input();
    expect(!input.fails, "G1: a read gave a value where an error was set");
    Word wanted = input.digest;
    Word wrong = value.head.empty() ? 1 : 0;
    for (const std::span<const Word> words :
         {std::span(value.head), value.middle.span(), value.tail.span()}) {
      for (const Word word : words) wrong |= word ^ wanted++;
    }
    for (const buffer<Word>& table : value.tables) {
      wanted = table.size();
      for (const Word word : table) wrong |= word ^ wanted++;
    }
    if (plan.steps[id_].shares_table) tables_.assign(1 + plan.steps[id_].salt % 2, value.tables.at(0));
    expect(wrong == 0, "G1: a read gave a wrong value");
    expect(reinterpret_cast<std::uintptr_t>(value.tail.data()) % 64 == 0, "a buffer is not aligned");
    digest_ = mix(digest_, value.head[0]);
    for (const Mark mark : value.marks) note(mark);
  }

  void add_failure(const error& failure) {
    if (!next_input().fails) {
      violation(std::string("G1: a read gave an error where a value was set: ") + failure.what());
    }
    digest_ = mix(digest_, failed_digest);
  }

  void note(Mark mark) {
    const std::uint32_t first_seen = runs_.emplace(mark.step, mark.run).first->second;
    expect(first_seen == mark.run, "G4: a task read a mixture of two runs of another");
  }

  [[nodiscard]] Value result() const {
    const Step& step = plan.steps[id_];
    const std::size_t head = 1 + (step.salt % 4 == 0 ? (step.salt >> 8) % step.words : 0);
    const std::size_t middle = step.salt % 3 == 0 ? (step.words - head) / 3 : 0;
    Value value{std::vector<Word>(head), buffer<Word>(middle), buffer<Word>(step.words - head - middle)};
    for (auto mark = runs_.rbegin(); mark != runs_.rend() && value.marks.size() < most_marks; ++mark) {
      value.marks.push_back({mark->first, mark->second});
    }
    Word next = digest_;
    for (const std::span<Word> words : {std::span(value.head), std::span(value.middle.mutable_data(), middle),
                                        std::span(value.tail.mutable_data(), value.tail.size())}) {
      for (Word& word : words) word = next++;
    }
    value.tables = tables_;
    if (step.table_words != 0) value.tables.push_back(new_table(step.table_words));
    return value;
  }

 private:
  static buffer<Word> new_table(std::size_t words) {
    buffer<Word> table(words);
    std::iota(table.mutable_data(), table.mutable_data() + words, Word{words});
    return table;
  }

  const Step& next_input() { return plan.steps[plan.steps[id_].inputs[read_++]]; }

  StepId id_;
  Word digest_;
  std::size_t read_ = 0;
  std::vector<buffer<Word>> tables_;
  std::map<StepId, std::uint32_t> runs_;
};

// Inputs are read after the time has passed, so that one freed meanwhile shows.
Value combine(StepId id, const std::vector<Value>& inputs) {
  take_time(id);
  if (plan.steps[id].way == Way::throws) throw std::runtime_error("the plan says so");
  Reading reading(id);
  for (const Value& input : inputs) reading.add(input);
  reading.note({id, ++runs_so_far});
  return reading.result();
}

task<Value> combine_in_turn(StepId id, Futures inputs) {
  Reading reading(id);
  for (future<Value>& input : inputs) {
    try {
      const Value& value = co_await input;
      take_time(id, inputs.size());
      reading.add(value);
    } catch (const error& failure) {
      reading.add_failure(failure);
    }
    if (id % 2 == 0) input = {};
  }
  co_return reading.result();
}

void ignore(const Futures& /*unread*/) {}

future<Value> pass_down(StepId id, const Futures& inputs, std::uint32_t depth) {
  const hints wishes = hints_of(id, depth);
  future<Value> result =
      depth == 1 ? spawn<combine>(wishes, id, inputs) : spawn<pass_down>(wishes, id, inputs, depth - 1);
  take_time(id);
  if (plan.steps[id].way == Way::forwarded) spawn<ignore>(hints_of(id, ~depth), Futures(1, result));
  return result;
}

future<Value> echo(StepId id, const Futures& inputs) {
  take_time(id);
  return inputs.front();
}

void fulfil(StepId id, const std::vector<Value>& inputs, promise<Value> duty) {
  duty.set_value(combine(id, inputs));
  take_time(id);
}

// It goes on after the set, so a replay has to pass over one.
task<> fulfil_in_turn(StepId id, Futures inputs, promise<Value> duty) {
  Reading reading(id);
  for (const future<Value>& input : inputs) reading.add(co_await input);
  duty.set_value(reading.result());
  take_time(id);
  const Value own = co_await duty.get_future();
  expect(own.head.at(0) == plan.steps[id].digest, "G1: a setter read back another value");
}

task<future<Value>> keep(StepId id, Futures inputs) {
  promise<Value> duty({.place = on_machine(this_node() + machines() / 2)});
  const Futures own(1, duty.get_future());
  const future<Value> result = spawn<echo>(hints_of(id, 1), id, own);
  Reading reading(id);
  for (const future<Value>& input : inputs) reading.add(co_await input);
  duty.set_value(reading.result());
  co_return result;
}

void hand_on(StepId id, const Futures& inputs, std::uint32_t depth, promise<Value> duty) {
  take_time(id, 4);
  if (depth > 1) {
    spawn<hand_on>(hints_of(id, depth), id, inputs, depth - 1, std::move(duty));
  } else if (plan.steps[id].way == Way::dropped) {
    return;
  } else if (id % 3 == 0) {
    spawn<fulfil_in_turn>(hints_of(id, depth), id, inputs, std::move(duty));
  } else {
    spawn<fulfil>(hints_of(id, depth), id, inputs, std::move(duty));
  }
}

Box pack(StepId id, const Futures& inputs, std::uint32_t depth) {
  if (depth == 1) return {inputs, {}};
  return {{}, spawn<pack>(hints_of(id, depth), id, inputs, depth - 1)};
}

future<Value> unpack(StepId id, const Box& box, std::uint32_t depth) {
  take_time(id);
  const hints wishes = hints_of(id, ~depth);
  return box.inner.valid() ? spawn<unpack>(wishes, id, box.inner, depth + 1)
                           : spawn<combine>(wishes, id, box.contents);
}

Value same(Value value) { return value; }

// It does not wait for its inputs as arguments, so that its child exists even when one has failed.
task<future<Value>> carry(StepId id, Futures inputs) {
  Reading reading(id);
  try {
    for (const future<Value>& input : inputs) reading.add(co_await input);
  } catch (const error&) {
    co_return spawn<combine>(id, inputs);
  }
  const Value value = reading.result();
  co_return spawn<same>(hints_of(id, 1), value);
}

future<Value> run_routine(StepId id, const Futures& inputs);
task<future<Value>> run_driver(StepId id, Futures inputs);

future<Value> start_step(StepId id, const Futures& inputs) {
  const Step& step = plan.steps[id];
  const hints wishes = hints_of(id, 0);
  switch (step.way) {
    case Way::coroutine:
      return spawn<combine_in_turn>(wishes, id, inputs);
    case Way::tail_call:
    case Way::forwarded:
      return spawn<pass_down>(wishes, id, inputs, step.depth);
    case Way::echo:
      return spawn<echo>(wishes, id, inputs);
    case Way::handed_on:
    case Way::dropped: {
      promise<Value> duty({.label = "step", .place = hints_of(id, step.salt % 3).place});
      future<Value> result = duty.get_future();
      spawn<hand_on>(wishes, id, inputs, step.depth, std::move(duty));
      return result;
    }
    case Way::boxed:
      return spawn<unpack>(hints_of(id, 9), id, spawn<pack>(wishes, id, inputs, step.depth), 0U);
    case Way::kept:
      return spawn<keep>(wishes, id, inputs);
    case Way::carried:
      return spawn<carry>(wishes, id, inputs);
    case Way::ready:
      return ready(Reading(id).result());
    case Way::routine:
      return spawn<run_routine>(wishes, id, inputs);
    case Way::driver:
      return spawn<run_driver>(wishes, id, inputs);
    default:
      return spawn<combine>(wishes, id, inputs);
  }
}

// The futures that the steps of one body may name. Each goes when its last reader has been spawned.
class Scope {
 public:
  Scope(const Step& owner, const Futures& inputs) {
    for (const StepId id : owner.body) {
      for (const StepId input : plan.steps[id].inputs) last_reader_[input] = id;
    }
    for (std::size_t i = 0; i < inputs.size(); ++i) known_[owner.inputs[i]] = inputs[i];
  }

  future<Value> start(StepId id) {
    Futures inputs;
    for (const StepId input : plan.steps[id].inputs) inputs.push_back(known_.at(input));
    std::erase_if(known_, [&](const auto& entry) { return last_reader_[entry.first] <= id; });
    if (plan.steps[id].salt % 8 == 0) take_time(id);
    return known_[id] = start_step(id, inputs);
  }

 private:
  std::map<StepId, future<Value>> known_;
  std::map<StepId, StepId> last_reader_;
};

future<Value> run_routine(StepId id, const Futures& inputs) {
  Scope scope(plan.steps[id], inputs);
  future<Value> last;
  for (const StepId step : plan.steps[id].body) last = scope.start(step);
  return last;
}

task<future<Value>> run_driver(StepId id, Futures inputs) {
  Scope scope(plan.steps[id], std::exchange(inputs, {}));
  future<Value> last;
  for (const StepId step : plan.steps[id].body) {
    last = scope.start(step);
    if (mix(step, id) % 5 != 0) continue;
    try {
      const Value& value = co_await last;
      expect(value.head.at(0) == plan.steps[step].digest, "G1: an await gave a wrong value");
    } catch (const error&) {
      expect(plan.steps[step].fails, "G1: an await gave an error where a value was set");
    }
  }
  co_return last;
}

Word digest_of(const Value& value) { return value.head.at(0); }

future<Word> root(const std::vector<std::string>& /*arguments*/) {
  return spawn<digest_of>(start_step(static_cast<StepId>(plan.steps.size() - 1), {}));
}

}  // namespace

Program random_program(std::uint64_t seed, std::uint32_t domains) {
  plan = draw_plan(seed, domains);
  // Every value at once and twice over, with room for tasks, cells and threads' caches.
  std::size_t ample_bytes = std::size_t{512} << 10;
  for (const Step& step : plan.steps) {
    const std::size_t table_words = (step.shares_table ? plan.steps[step.inputs[0]] : step).table_words;
    ample_bytes += 2 * (step.words + 2 * table_words) * sizeof(Word) + 4096;
  }
  return {.entry = &detail::enter<root>,
          .result = std::to_string(plan.steps.back().digest),
          .tasks = plan.tasks + 2,
          .ample_bytes = ample_bytes};
}

}  // namespace troth::sim
