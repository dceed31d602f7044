// Random programs, which must give what a sequential evaluation gives.
#include <algorithm>
#include <random>

#include "cases.hpp"

namespace {

using Digest = std::uint64_t;

Digest mix(Digest digest, Digest input) { return (digest ^ digest >> 31 ^ input) * 0x9E3779B97F4A7C15 + 1; }

// The way in which a step's value comes to be. All but `program` give the same value.
enum class Way { plain, coroutine, handed_on, set_last, forwarded, boxed, program, count };

struct Step {
  Way way;
  Digest salt;
  std::size_t words;
  std::vector<std::size_t> inputs;  // indices among the program's given values and its earlier steps
};

// A few early values get most of the readers, and many get none.
std::vector<Step> plan(Digest seed, std::size_t given, int depth) {
  std::mt19937_64 random(seed);
  std::vector<Step> steps(depth == 2 ? 150 : 12);
  std::size_t known = given;
  for (Step& step : steps) {
    step.way = static_cast<Way>(random() % static_cast<unsigned>(depth > 0 ? Way::count : Way::program));
    step.salt = random();
    step.words = 1 + random() % (random() % 150 == 0 ? 400'000 : std::size_t{1} << random() % 11);
    step.inputs.resize(1 + random() % (random() % 10 == 0 ? 20 : 3));
    for (std::size_t& input : step.inputs) {
      const std::size_t pick = random() % std::min<std::size_t>(known, std::size_t{1} << random() % 8);
      input = random() % 3 == 0 ? pick : known - 1 - pick;
    }
    ++known;
  }
  steps.back().way = Way::plain;
  for (std::size_t input = 0; input + 1 < known; input += 2) steps.back().inputs.push_back(input);
  return steps;
}

Digest evaluate(Digest seed, std::vector<Digest> values, int depth) {
  for (const Step& step : plan(seed, values.size(), depth)) {
    std::vector<Digest> inputs;
    Digest digest = step.salt;
    for (const std::size_t input : step.inputs) digest = mix(digest, inputs.emplace_back(values[input]));
    values.push_back(step.way == Way::program ? evaluate(mix(step.salt, inputs[0]), inputs, depth - 1)
                                              : digest);
  }
  return values.back();
}

// Its words count up from its digest, so a reader can tell a damaged or stale one.
using Value = buffer<Digest>;
using Values = std::vector<future<Value>>;

Value make_value(Digest digest, std::size_t words) {
  Value value(words);
  for (Digest& word : std::span(value.mutable_data(), words)) word = digest++;
  return value;
}

Digest digest_of(const Value& value) {
  Digest wanted = value[0];
  expect(std::ranges::all_of(value, [&](Digest word) { return word == wanted++; }), "a value was damaged");
  return value[0];
}

troth::hints hints_from(Digest dice) {
  const std::array places = {troth::place(), troth::anywhere(), troth::on_node(dice >> 8 & 255),
                             troth::on_machine(dice >> 8 & 255),
                             troth::tile(dice >> 8 & 15, dice >> 12 & 15)};
  return {.priority = static_cast<std::int64_t>(dice >> 16 & 7) - 3,
          .place = places[(dice >> 20) % places.size()],
          .team = (dice >> 32) % 16 == 0 ? troth::part(dice >> 40 & 1, 2) : troth::team(),
          .pinned = (dice >> 44) % 2 == 0};
}

Value combine(const Step& step, const std::vector<Value>& inputs) {
  Digest digest = step.salt;
  for (const Value& input : inputs) digest = mix(digest, digest_of(input));
  return make_value(digest, step.words);
}

task<Value> combine_in_turn(Step step, Values inputs) {
  std::vector<Value> values;
  for (future<Value>& input : inputs) {
    Value value = co_await input;
    values.push_back(std::move(value));
    input = {};
  }
  co_return combine(step, values);
}

void hand_on(const Step& step, const Values& inputs, Digest hands, promise<Value> duty) {
  const troth::hints hints = hints_from(mix(step.salt, hands));
  if (hands == 0) {
    spawn<set_to<Value>>(hints, std::move(duty), spawn<combine>(step, inputs));
  } else {
    spawn<hand_on>(hints, step, inputs, hands - 1, std::move(duty));
  }
}

future<Value> forward_combine(const Step& step, const Values& inputs) {
  return spawn<combine>(hints_from(~step.salt), step, inputs);
}

future<Value> run_program(Digest seed, Values values, int depth);

// The program that it runs depends on data.
future<Value> choose_program(Digest salt, const Value& first, const Values& inputs, int depth) {
  return run_program(mix(salt, digest_of(first)), inputs, depth);
}

future<Value> run_program(Digest seed, Values values, int depth) {
  std::vector<std::tuple<Step, Values, promise<Value>>> postponed;
  for (const Step& step : plan(seed, values.size(), depth)) {
    Values inputs;
    for (const std::size_t input : step.inputs) inputs.push_back(values[input]);
    const troth::hints hints = hints_from(step.salt);
    if (step.way == Way::plain) {
      values.push_back(spawn<combine>(hints, step, inputs));
    } else if (step.way == Way::coroutine) {
      values.push_back(spawn<combine_in_turn>(hints, step, inputs));
    } else if (step.way == Way::forwarded) {
      values.push_back(spawn<forward_combine>(hints, step, inputs));
    } else if (step.way == Way::boxed) {
      const future<Values> boxed = spawn<same<Values>>(hints_from(step.salt >> 1), inputs);
      values.push_back(spawn<forward_combine>(hints, step, boxed));
    } else if (step.way == Way::program) {
      values.push_back(spawn<choose_program>(hints, step.salt, inputs[0], inputs, depth - 1));
    } else {
      promise<Value> duty({.place = hints.place});
      values.push_back(duty.get_future());
      if (step.way == Way::handed_on) {
        hand_on(step, inputs, step.salt % 4, std::move(duty));
      } else {
        postponed.emplace_back(step, inputs, std::move(duty));
      }
    }
  }
  for (auto& [step, inputs, duty] : postponed) hand_on(step, inputs, 0, std::move(duty));
  return values.back();
}

// Its optional arguments are the first seed and the number of seeds.
CASE(random_programs_match_a_sequential_evaluation) {
  const Digest first = arguments.empty() ? 1 : std::stoull(arguments.at(0));
  const Digest count = arguments.size() < 2 ? 6 : std::stoull(arguments.at(1));
  for (Digest seed = first; seed < first + count; ++seed) {
    const Values given(1, ready(make_value(seed, 1)));
    const Digest result = co_await spawn<digest_of>(spawn<run_program>(seed, given, 2));
    expect(result == evaluate(seed, std::vector<Digest>(1, seed), 2), "for seed " + std::to_string(seed));
  }
}

}  // namespace
