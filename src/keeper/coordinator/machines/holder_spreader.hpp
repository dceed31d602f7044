// Has the catalog move, one holder at a time, until no failure domain has most of its holders. The catalog
// itself takes the machines that it meets first, and knows only a few. For the loop's thread only.
#pragma once

#include "keeper/coordinator/leadership.hpp"

namespace troth::keeper {

class HolderSpreader {
 public:
  explicit HolderSpreader(Leadership& leadership) : leadership_(leadership) {}

  void tick();

 private:
  // "" in each if there is none.
  [[nodiscard]] catalog::Move next_move(Names holders);

  Leadership& leadership_;
  Names holders_;
  std::size_t machines_ = 0;
  Instant changed_at_;  // either of those, or the goal
  Names goal_;
  catalog::Move move_;
  Instant move_began_;
  std::set<std::string> unable_;  // they did not join in time
};

}  // namespace troth::keeper
