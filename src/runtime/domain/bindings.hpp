// The machines of the places due_soon(i) and due_later(i).
//
// Each of the two *tiers* has a list of seats, which the survey fills with logical machines. A place is bound
// to a seat's machine when it is first used, and stays there whatever becomes of the seat. A domain binds a
// place by itself, since a spawn cannot wait. That is a *proposal*, which the survey takes to domain 0, and
// the first to arrive there becomes everyone's *verdict*. Seats change only just after such a round, so
// proposals seldom differ, and then only cost some trips until the next.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "runtime/domain/logical_machines.hpp"

namespace troth::runtime {

enum class Tier : std::uint8_t { soon, later };

// It has no padding, and is sent and saved as it is.
struct Binding {
  std::uint32_t index = 0;
  std::uint16_t logical = 0;
  std::uint16_t tier = 0;
};

class Bindings {
 public:
  // Places of a tier that are this far apart share a slot, and the higher one decides its machine.
  static constexpr std::uint32_t slots_a_tier = 1U << 16;
  static constexpr std::uint32_t most_seats = 1024;
  static constexpr std::size_t words = 2 * std::size_t{slots_a_tier + most_seats};

  // `zeroed` has `words` words that the domain's nodes share, or none in a domain that is alone.
  explicit Bindings(std::span<std::atomic<std::uint32_t>> zeroed) : words_(zeroed) {}

  // For any thread. Turns a place of a tier into on_machine, and returns any other as it is.
  [[nodiscard]] place resolve(const LogicalMachines& machines, Team team, place where) {
    return where.by < place::rule::due_soon ? where : bind(machines, team, where);
  }
  [[nodiscard]] bool has_seats() const { return seated_[0].load(std::memory_order_relaxed) != 0; }

  // The rest is for the agent. With no seats, a tier's places are dealt to all machines.
  void seat(Tier tier, std::span<const std::uint16_t> logical_machines);
  [[nodiscard]] bool in_use() const { return in_use_.load(std::memory_order_relaxed); }
  // Some of the bindings that have had no verdict.
  [[nodiscard]] std::vector<Binding> proposals(std::size_t most);
  // Makes it the verdict, and returns true, unless its place has one.
  bool decide(const Binding& binding);
  void forget();
  [[nodiscard]] std::vector<Binding> all() const;

 private:
  [[nodiscard]] place bind(const LogicalMachines& machines, Team team, place where);
  [[nodiscard]] std::uint32_t propose(Tier tier, place where, std::uint32_t machines) const;
  [[nodiscard]] std::span<std::atomic<std::uint32_t>> slots() const;
  [[nodiscard]] std::span<std::atomic<std::uint32_t>> seats(Tier tier) const;

  std::span<std::atomic<std::uint32_t>> words_;
  std::array<std::atomic<std::uint32_t>, 2> seated_{};
  std::atomic<bool> in_use_{false};
  std::atomic<bool> has_proposals_{false};
};

}  // namespace troth::runtime
