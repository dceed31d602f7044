// troth-sim: runs the real runtime on a simulated cluster. See docs/internals/testing.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "sim/options.hpp"
#include "sim/programs/dialogue.hpp"
#include "sim/programs/hot.hpp"
#include "sim/programs/random_tasks.hpp"
#include "sim/programs/systems.hpp"
#include "sim/sweep.hpp"

namespace troth::sim {
namespace {

using Run = std::function<Probes(std::uint64_t)>;

Run add_random(CLI::App& command) {
  const auto faultless = std::make_shared<bool>(false);
  command.add_flag("--no-faults", *faultless, "Keep the bad network, but end no attempt");
  const auto attrition = std::make_shared<bool>(false);
  command.add_flag("--attrition", *attrition, "Keep most machines from one attempt to the next");
  return [faultless, attrition](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, !*faultless);
    settings.attrition = *attrition;
    return simulate(settings, random_program(seed, settings.domains));
  };
}

Run add_groups(CLI::App& /*command*/) {
  return [](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, true);
    settings.groups = true;
    return simulate(settings, systems_program(seed));
  };
}

Run add_mail(CLI::App& /*command*/) {
  return [](std::uint64_t seed) { return simulate(hostile_settings(seed, true), dialogue_program(seed)); };
}

Run add_hot(CLI::App& command) {
  using Order = HotValue::Order;
  const auto settings = std::make_shared<Settings>(Settings{.domains = 1500});
  const auto value = std::make_shared<HotValue>();
  add_cluster_options(command, *settings);
  const std::map<std::string, Order> orders{
      {"before", Order::before}, {"after", Order::after}, {"mixed", Order::mixed}, {"nested", Order::nested}};
  command
      .add_option_function<std::string>(
          "--attach", [value, orders](const std::string& name) { value->order = orders.at(name); },
          "When readers attach")
      ->check(CLI::IsMember(orders))
      ->default_str("before");
  command.add_option("--readers", value->readers)->check(CLI::Range(2, 1'000'000));
  command
      .add_option_function<std::size_t>(
          "--kib", [value](std::size_t size) { value->bytes = size << 10; }, "The value's size")
      ->check(CLI::Range(1, 1 << 20))
      ->default_str("256");
  command.add_option("--fan-out", value->fan_out, "Spawn the readers by a tree; 0 spawns them in one loop")
      ->check(CLI::Range(2, 1000) | CLI::Range(0, 0));
  return [settings, value](std::uint64_t seed) {
    settings->seed = seed;
    const Probes probes = simulate(*settings, hot_program(*value));
    const HotCounts most = hot_counts();
    fmt::print("most_copies_sent {}\nmost_copies_received {}\nmost_messages_served {}\nlast_wake_us {}\n",
               most.copies_sent, most.copies_received, most.messages_served, most.last_wake / 1us);
    return probes;
  };
}

// The command line, for one seed.
std::string replay_command(const CLI::App& command, const char* program, std::uint64_t seed) {
  std::string text = fmt::format("{} {}", program, command.get_name());
  for (const CLI::Option* option : command.get_options()) {
    const std::string name = option->get_name();
    if (option->empty() || name.starts_with("--seed") || name == "--jobs" || name == "--most-failures")
      continue;
    text += fmt::format(" {}={}", name, option->results().back());
  }
  return fmt::format("{} --seed {}", text, seed);
}

int run(int argc, char** argv) {
  CLI::App app(
      "Runs Troth's scheduler, promises and recovery on a simulated cluster. Its times are not "
      "measurements.");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1);
  Sweep plan;
  std::map<const CLI::App*, Run> runs;
  const auto add = [&](const char* name, const char* help, Run (*add_options)(CLI::App&)) {
    CLI::App& command = *app.add_subcommand(name, help);
    command.add_option("--seed", plan.first_seed, "The first seed");
    command.add_option("--seeds", plan.seeds, "How many seeds to run")->check(CLI::PositiveNumber);
    command.add_option("--jobs", plan.jobs, "How many to run at a time")->check(CLI::Range(1, 1024));
    command
        .add_option("--most-failures", plan.most_failures, "Start no more seeds once this many have failed")
        ->check(CLI::PositiveNumber);
    runs[&command] = add_options(command);
  };
  add("random", "Random programs on random clusters, with faults", add_random);
  add("groups", "Random systems that are marked as groups, with faults", add_groups);
  add("mail", "Jobs that answer messages with emitted files, with faults", add_mail);
  add("hot", "One value with thousands of readers", add_hot);
  CLI11_PARSE(app, argc, argv);

  const CLI::App& command = *app.get_subcommands().front();
  plan.replay = [&](std::uint64_t seed) { return replay_command(command, argv[0], seed); };
  const Findings findings = sweep(plan, runs.at(&command));
  print(findings.probes);
  fmt::print("failed {}\n", findings.failed_seeds.size());
  return findings.failed_seeds.empty() ? 0 : 1;
}

}  // namespace
}  // namespace troth::sim

int main(int argc, char** argv) { return troth::sim::run(argc, argv); }
