// One spell in which a channel's peer owes an ack and sends none: what to try, and what had stalled.
#pragma once

#include <optional>
#include <string>

#include "base/clock.hpp"
#include "rma/memory.hpp"

namespace troth::rma {

// Silence is counted in ticks, so time when this process was not running adds at most one.
inline constexpr Duration tick_time = std::chrono::milliseconds(100);
inline constexpr unsigned unreachable_ticks = 30;

class Stall {
 public:
  // A live peer has acknowledged by then.
  static constexpr unsigned first_tick = 4;
  static constexpr unsigned step_ticks = 5;

  // Which spare dials to make now. They race the connection that has stalled.
  struct Step {
    bool direct = false;
    bool detour = false;
  };

  // `machine_answers` if the peer's kernel has all that we sent. Then its process is only late, and dials
  // would add to its work.
  Step advance(unsigned ticks, bool machine_answers);
  void note_third(Peer third) { third_ = third; }
  // `third` is whom the new connection goes through, if anyone.
  void note_connection(std::optional<Peer> third);

  [[nodiscard]] unsigned ticks() const { return ticks_; }
  // Whether it has been more than a hiccup.
  [[nodiscard]] bool has_dialled() const { return steps_ != 0; }
  [[nodiscard]] std::string diagnosis() const;

 private:
  unsigned ticks_ = 0;
  unsigned next_step_tick_ = step_ticks;
  unsigned steps_ = 0;
  bool machine_answered_ = true;  // at every step
  unsigned reconnected_at_ = 0;   // the step whose direct dial first got through
  std::optional<Peer> third_;     // the last that agreed to pass our bytes on
  std::optional<Peer> detour_;
};

}  // namespace troth::rma
