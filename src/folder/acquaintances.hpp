// The machines that a keeper has seen in its cluster. A catalog that has gone back lacks those that joined
// since, and they may have the only copies of its jobs' files. So the list lies beside the kept files, and
// not with the catalog. For one thread.
//
// Invariant: a machine leaves the list only if a board of the timeline in which it was last seen lacks it, or
// a coordinator has it as forgotten.
#pragma once

#include <functional>
#include <map>

#include "control/files.hpp"
#include "control/records/board.hpp"

namespace troth::keeper {

struct Acquaintance {
  std::string address;
  std::string boot;
  std::string timeline;  // in which it was last seen

  bool operator==(const Acquaintance&) const = default;
};
TROTH_JSON(Acquaintance, address, boot, timeline)

class Acquaintances {
 public:
  using Board = std::function<const Json*(const std::string& key)>;

  // `text` is what take_change() last gave. It may be damaged, or "".
  explicit Acquaintances(const std::string& text);

  void follow(const Board& board, const Names& changed_keys);
  // Does what a coordinator's "release" asks, and adds to its answer.
  void answer(const Json& request, Json& answer);
  // The text to store, if it has changed since the last call.
  [[nodiscard]] std::optional<std::string> take_change();
  void note_unstored() { has_changed_ = true; }

 private:
  void look_for(const std::string& name, const Board& board);

  std::string timeline_;  // of the board
  std::map<std::string, Acquaintance> met_;
  bool has_changed_ = false;
};

inline constexpr const char* acquaintances_file = "keeper.met";

}  // namespace troth::keeper
