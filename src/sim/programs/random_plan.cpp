#include "sim/programs/random_plan.hpp"

#include <algorithm>

namespace troth::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t pulled_words = std::size_t{1} << 17;  // larger values are fetched piece by piece

class Planner {
 public:
  Planner(std::uint64_t seed, std::uint32_t domains)
      : dice_(mix(seed, 5)), table_dice_(mix(seed, 6)), domains_(domains) {
    // Each program favours a few ways, so that rare pairs of them meet often.
    for (auto way = Way::plain; way <= Way::driver; way = static_cast<Way>(static_cast<int>(way) + 1)) {
      const bool failure = way == Way::dropped || way == Way::throws;
      ways_.insert(ways_.end(), failure ? dice_.among({0, 0, 1}) : dice_.among({0, 2, 2, 10}), way);
    }
    ways_.insert(ways_.end(), 4, Way::plain);
  }

  Plan draw() {
    Step root{.way = dice_.among({Way::routine, Way::driver}), .salt = dice_.any()};
    root.body = draw_body({}, dice_.between(3, 60), 2);
    if (table_dice_.one_in(domains_ > 6 ? 3 : 20)) share_a_table(root.body);
    add(std::move(root));
    return std::move(plan_);
  }

 private:
  // The sequential evaluation: a step's inputs and body are always added before it.
  StepId add(Step step) {
    step.digest = step.salt;
    for (const StepId id : step.inputs) {
      const Step& input = plan_.steps[id];
      step.digest = mix(step.digest, input.fails ? failed_digest : input.digest);
      step.fails = step.fails || (input.fails && step.way != Way::coroutine);
    }
    if (step.way == Way::echo || !step.body.empty()) {
      const Step& source = plan_.steps[step.way == Way::echo ? step.inputs.front() : step.body.back()];
      step.digest = source.digest;
      step.fails = source.fails;
    }
    step.fails = step.fails || step.way == Way::dropped || step.way == Way::throws;
    plan_.tasks += tasks_of(step);
    plan_.steps.push_back(std::move(step));
    return static_cast<StepId>(plan_.steps.size() - 1);
  }

  static std::uint64_t tasks_of(const Step& step) {
    switch (step.way) {
      case Way::ready:
        return 0;
      case Way::tail_call:
        return step.depth + 1;
      case Way::forwarded:
      case Way::boxed:
        return 2 * step.depth + 1;
      case Way::handed_on:
        return step.depth + 1;
      case Way::dropped:
        return step.depth;
      case Way::carried:
      case Way::kept:
        return 2;
      default:
        return 1;
    }
  }

  std::size_t draw_words() {
    if (huge_values_ > 0 && dice_.one_in(12)) {
      --huge_values_;
      return pulled_words + dice_.below(domains_ > 6 ? 1000 : 3 * pulled_words);
    }
    return 1 + dice_.scaled(most_words_);
  }

  // A few early values get most of the readers, and many get none.
  std::vector<StepId> draw_inputs(const std::vector<StepId>& known) {
    std::vector<StepId> inputs(known.empty() ? 0 : dice_.between(1, dice_.one_in(15) ? 20 : 3));
    for (StepId& input : inputs) {
      const std::size_t pick = dice_.scaled(known.size() - 1);
      input = known[dice_.one_in(3) ? pick : known.size() - 1 - pick];
    }
    return inputs;
  }

  StepId draw_step(std::vector<StepId> inputs, int levels) {
    Step step{.way = ways_[dice_.below(ways_.size())],
              .salt = dice_.any(),
              .depth = dice_.between(1, 3),
              .words = draw_words(),
              .takes = dice_.up_to(longest_task_) / (dice_.one_in(4) ? 1 : 16),
              .inputs = std::move(inputs)};
    step.reads_mount = mix(step.salt, 2) % 8 == 0 && step.way != Way::throws;
    if (mix(step.salt, 3) % 64 == 0) step.takes += 5ms;
    if (step.way == Way::ready) step.inputs.clear();
    if (step.way == Way::echo && step.inputs.empty()) step.way = Way::plain;
    if (step.way == Way::routine || step.way == Way::driver) {
      if (levels == 0 || plan_.steps.size() > 200) step.way = Way::plain;
      if (step.way != Way::plain) step.body = draw_body(step.inputs, dice_.between(1, 8), levels - 1);
    }
    return add(std::move(step));
  }

  std::vector<StepId> draw_body(std::vector<StepId> known, std::uint32_t count, int levels) {
    const auto given = static_cast<std::ptrdiff_t>(known.size());
    for (std::uint32_t i = 0; i < count; ++i) {
      known.push_back(draw_step(draw_inputs(known), levels));
      if (hot_values_ == 0 || !dice_.one_in(count / 2 + 1)) continue;
      --hot_values_;
      const StepId hot = known.back();
      if (huge_values_ > 0) plan_.steps[hot].words = pulled_words + dice_.below(pulled_words / 2);
      for (std::uint32_t readers = dice_.between(domains_, 2 * domains_); readers > 0; --readers) {
        known.push_back(draw_step({hot}, 0));
      }
    }
    Step last{.way = Way::coroutine, .salt = dice_.any()};
    std::ranges::copy_if(known, std::back_inserter(last.inputs), [&](StepId) { return dice_.one_in(3); });
    known.push_back(add(std::move(last)));
    return {known.begin() + given, known.end()};
  }

  // A few hot values hold one buffer, which is mostly large enough to be relayed while it arrives.
  void share_a_table(std::vector<StepId>& body) {
    const std::size_t words = pulled_words + table_dice_.below(pulled_words);
    const StepId maker =
        add({.salt = dice_.any(), .table_words = table_dice_.one_in(4) ? words / 16 : words});
    std::vector<StepId> steps{maker};
    for (std::uint32_t sharers = dice_.between(3, 5); sharers > 0; --sharers)
      steps.push_back(add({.salt = dice_.any(), .shares_table = true, .inputs = {maker}}));
    const std::size_t hot = steps.size();
    for (std::size_t readers = hot * domains_; readers > 0; --readers)
      steps.push_back(draw_step({steps[1 + dice_.below(hot - 1)]}, 0));
    body.insert(body.begin(), steps.begin(), steps.end());
  }

  Dice dice_;
  Dice table_dice_;
  const std::uint32_t domains_;
  const std::size_t most_words_ = dice_.among<std::size_t>({8, 200, 4000, 20000, 60000});
  const Duration longest_task_ = dice_.among<Duration>({10us, 300us, 3ms, 10ms});
  int huge_values_ = dice_.one_in(10) ? 2 : 0;
  std::uint32_t hot_values_ = dice_.between(domains_ > 6 ? 1 : 0, 2);
  std::vector<Way> ways_;
  Plan plan_;
};

}  // namespace

Plan draw_plan(std::uint64_t seed, std::uint32_t domains) { return Planner(seed, domains).draw(); }

}  // namespace troth::sim
