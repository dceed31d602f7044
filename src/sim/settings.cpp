#include "sim/settings.hpp"

namespace troth::sim {
namespace {

// The overlay turns readers away from 18 domains on, and goes by the tree first from 65.
std::uint32_t draw_domains(Dice& dice) {
  if (dice.one_in(16)) return dice.between(65, 90);
  return dice.one_in(10) ? dice.between(18, 40) : dice.between(1, 6);
}

Faults draw_faults(Dice& dice) {
  return {.ended_attempts = dice.between(0, 6),
          .pauses = dice.among({0U, 0U, 1U, 4U}),
          .partitions = dice.among({0U, 0U, 1U, 3U}),
          .abandon_one_in = dice.among({0U, 2U, 6U}),
          .full_disk_one_in = dice.among({0U, 0U, 10U, 100U}),
          .damage_one_in = dice.among({0U, 0U, 3U})};
}

}  // namespace

Settings hostile_settings(std::uint64_t seed, bool with_faults) {
  Dice dice(mix(seed, 1));
  Settings settings{.seed = seed,
                    .domains = draw_domains(dice),
                    .shape = {dice.between(1, 3), dice.between(1, 3)},
                    .domains_on_a_machine = seed % 4 == 0 ? 3U : 1U,
                    .uneven = true};
  if (settings.domains > 6) settings.shape.nodes = 1;
  settings.network = {.latency = dice.among<Duration>({2us, 20us, 100us, 600us}),
                      .bytes_per_nanosecond = dice.among({0.25, 2.0, 12.5}),
                      .packet_cost = dice.among<Duration>({0us, 2us, 30us}),
                      .delayed_one_in = dice.among({0U, 1U, 4U, 40U}),
                      .longest_delay = dice.among<Duration>({50us, 500us, 5ms, 30ms})};
  settings.jitter = dice.among<Duration>({0us, 5us, 100us});
  settings.checkpoints = with_faults || !dice.one_in(3);
  settings.checkpoint_interval = dice.among<Duration>({50us, 500us, 3ms}) * (settings.domains > 6 ? 10 : 1);
  settings.disk_bytes_per_nanosecond = dice.among({0.5, 10.0});
  settings.commit_time = dice.among<Duration>({10us, 300us, 3ms});
  settings.fault_window = dice.among<Duration>({3ms, 20ms, 100ms});
  const std::uint32_t squeezes = dice.among({0U, 0U, 2U, 3 * settings.domains});
  const bool cramped = dice.one_in(4);
  if (cramped) settings.memory_bytes = (std::size_t{256} << 10) + dice.scaled(std::size_t{16} << 20);
  settings.preemption = {dice.among({0U, 0U, 1U, 8U, 8U, 64U, 64U}),
                         dice.among<Duration>({20us, 200us, 2ms})};
  if (with_faults) settings.faults = draw_faults(dice);
  if (!cramped) settings.faults.squeezes = squeezes;
  settings.patience_with_tasks = dice.among<Duration>({2ms, 20ms});
  if (with_faults && !cramped) settings.faults.hung_mounts = dice.among({0U, 0U, 0U, 1U, 2U});
  settings.faults.fickle_task = "fulfil";
  settings.groups = dice.one_in(3);
  settings.faults.chills = dice.among({0U, 0U, 2U, 4 * settings.domains});
  if (with_faults) settings.faults.rotten_files = dice.among({0U, 0U, 2U});
  return settings;
}

}  // namespace troth::sim
