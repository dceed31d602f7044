#include "sim/options.hpp"

#include <fmt/format.h>

namespace troth::sim {
namespace {

void add_time(CLI::App& command, const std::string& name, Duration& time, const std::string& help) {
  command
      .add_option_function<double>(
          name, [&time](double us) { time = Duration(std::llround(us * 1000)); }, help)
      ->check(CLI::Range(0.0, 1e9));
}

// "ethernet" and "rdma" are assumed, and the rest are fitted to virtual machines. "virtual" follows probes
// and runs of version 0.1.0, and "noisy" the round trips beside the main job: a median of 2.2 to 2.9 ms, a
// 90th percentile of 5.7 to 7.2 and a 99th of 15 to 18. "shared" follows the lateness of 32 machines,
// "tunnelled" the flights of the job's last chain there, and "contended" those on 24 machines of busy hosts.
void choose_kind(Settings& settings, const std::string& kind) {
  settings.task_overhead = 6us;
  settings.wake_time = 40us;
  settings.commit_time = 20ms;
  settings.copies_take_time = true;
  if (kind == "virtual" || kind == "noisy" || kind == "shared" || kind == "tunnelled" ||
      kind == "contended") {
    settings.speed_spread = 0.4;
    settings.network = {.latency = 750us,
                        .mean_jitter = 750us,
                        .bytes_per_nanosecond = 0.8,
                        .packet_cost = 12us,
                        .pipes = {{.near_bytes_per_nanosecond = 0.5,
                                   .far_bytes_per_nanosecond = 0.13,
                                   .far_extra_latency = 250us,
                                   .zones = 2,
                                   .buffer_bytes = 256 << 10}},
                        .cpu_for_packet = 50us,
                        .cpu_nanoseconds_for_byte = 4};
    if (kind == "noisy") {
      // Stalls take the place of some of the jitter.
      settings.network.mean_jitter = 420us;
      settings.network.stalls.share = 0.066;
    } else if (kind != "virtual") {
      settings.network.pipes = {.near_bytes_per_nanosecond = 0.1, .buffer_bytes = 256 << 10};
      settings.network.stalls = {
          .share = 0.012, .spread = 4, .mean = 2500us, .noisy_factor = 5, .spell = 8s, .stops_tasks = true};
    }
    if (kind == "tunnelled" || kind == "contended") {
      // The link's queue takes the place of some of the jitter, and of the pair's limit.
      NetworkModel& network = settings.network;
      network.has_one_queue = true;
      network.latency = 650us;
      network.mean_jitter = 500us;
      network.bytes_per_nanosecond = 0.7;
      network.packet_cost = 20us;
      network.pipes = {.near_bytes_per_nanosecond = 0.14, .buffer_bytes = 2 << 20};
      settings.speed_spread = 0.2;
    }
    if (kind == "contended") {
      settings.network.stalls = {.share = 0.16,
                                 .spread = 2,
                                 .mean = 10ms,
                                 .noisy_one_in = 6,
                                 .noisy_factor = 6,
                                 .spell = 30s,
                                 .stops_tasks = true};
    }
  } else if (kind == "ethernet") {
    settings.network = {.latency = 20us,
                        .mean_jitter = 10us,
                        .bytes_per_nanosecond = 12.5,
                        .packet_cost = 5us,
                        .pipes = {{.near_bytes_per_nanosecond = 3, .buffer_bytes = 256 << 10}},
                        .cpu_for_packet = 5us,
                        .cpu_nanoseconds_for_byte = 0.3};
  } else {
    settings.network = {.latency = 2us, .bytes_per_nanosecond = 12.5, .packet_cost = 200ns};
  }
}

}  // namespace

void add_cluster_options(CLI::App& command, Settings& settings) {
  command
      .add_option_function<std::string>(
          "--cluster", [&settings](const std::string& kind) { choose_kind(settings, kind); },
          "The machines and their network; the options below change single figures")
      ->check(CLI::IsMember({"virtual", "noisy", "shared", "tunnelled", "contended", "ethernet", "rdma"}));
  command.add_option("--machines", settings.domains, "Domains")->check(CLI::Range(1, 4000));
  command.add_option("--nodes", settings.shape.nodes, "Nodes on each machine")->check(CLI::Range(1, 64));
  command.add_option("--workers", settings.shape.workers, "Workers on each node")->check(CLI::Range(1, 256));
  command.add_option("--last-slowness", settings.last_slowness, "How many times slower the last machine is")
      ->check(CLI::Range(1.0, 1000.0));
  add_time(command, "--lose-at-us", settings.loss.at, "When machines die");
  command.add_option("--lost", settings.loss.machines, "How many, up to half")->check(CLI::Range(1, 2000));
  command.add_option("--losses", settings.loss.times, "How many attempts in a row lose as many, as late")
      ->check(CLI::Range(1, 100));
  command.add_flag("--replaced", settings.loss.replaced, "Empty machines take their places");
  command.add_option_function<std::uint32_t>(
      "--checkpoint-ms", [&settings](std::uint32_t ms) { settings.checkpoint_interval = ms * 1ms; },
      "Fix the interval between checkpoints");
  runtime::StealRules& rules = settings.stealing;
  command.add_flag("--plain-stealing", rules.plain,
                   "The yardstick: ask any machine, and get half of each queue");
  for (const auto& [name, rule] : {std::pair{"--steal-trips", &rules.trips},
                                   {"--steal-least-gain", &rules.least_gain},
                                   {"--steal-placed-age", &rules.placed_age},
                                   {"--steal-low-water", &rules.low_water},
                                   {"--steal-trust-in-load", &rules.trust_in_load},
                                   {"--steal-trust-in-age", &rules.trust_in_age},
                                   {"--steal-memory", &rules.memory}})
    command.add_option(name, *rule, "As in StealRules")
        ->check(CLI::Range(0.0, 1000.0))
        ->capture_default_str();
  NetworkModel& network = settings.network;
  command.add_flag("--costs", settings.prints_costs, "Print each function's time and bytes on stderr");
  command.add_flag("--plain-verbs", network.plain_verbs, "Lower every chain to the verbs of an RDMA card");
  command
      .add_option("--stall-share", network.stalls.share,
                  "Of a quiet machine's time, when no packet gets in or out")
      ->check(CLI::Range(0.0, 0.45));
  add_time(command, "--latency-us", network.latency, "One way");
  add_time(command, "--jitter-us", network.mean_jitter, "The mean of a random extra");
  add_time(command, "--packet-us", network.packet_cost, "For each packet, at each end");
  add_time(command, "--packet-cpu-us", network.cpu_for_packet, "The same, of the machine's cores");
  command.add_option("--gb-s", network.bytes_per_nanosecond, "Gigabytes a second on each link")
      ->check(CLI::Range(0.001, 1000.0));
  command.add_option("--byte-cpu-ns", network.cpu_nanoseconds_for_byte, "Of the cores, at each end")
      ->check(CLI::Range(0.0, 1000.0));
}

void print(const Probes& probes) {
  for (std::size_t i = 0; i < Probes::size; ++i) {
    const std::uint64_t count = probes[static_cast<Probe>(i)];
    if (count != 0) fmt::print("{} {}\n", Probes::names[i], count);
  }
}

}  // namespace troth::sim
