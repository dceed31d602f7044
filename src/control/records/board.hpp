// The board's keys, and its entries about machines.
#pragma once

#include <array>

#include "control/records/timeline.hpp"

namespace troth::keeper {

// The board's keys are these, followed by a machine's name or a job's id.
inline constexpr std::string_view member_prefix = "member/";
inline constexpr std::string_view order_prefix = "order/";
inline constexpr std::string_view layout_prefix = "layout/";
inline constexpr std::string_view signal_prefix = "signal/";
inline constexpr std::string_view crew_prefix = "crew/";
// See job_boards.hpp.
inline constexpr std::array job_prefixes{order_prefix, layout_prefix, signal_prefix, crew_prefix};
inline constexpr std::string_view listing_prefix = "listed/";  // the life of each job that has an order
// One more key says where the catalog is.
inline constexpr const char* catalog_key = "catalog";
// Another has a Leaver for each machine that is retiring, has had notice or has been replaced, by name.
inline constexpr const char* departures_key = "departures";

struct Leaver {
  enum class Stage {
    retiring,
    draining,
    drained,  // two machines that stay have all that it had, so its disk may be destroyed
    replaced,
    halting,   // every machine has notice
    halted,    // and the jobs have saved their work
    relieved,  // the one machine that stays has all that it had
  };

  std::string boot;
  Stage stage = Stage::retiring;

  [[nodiscard]] bool may_stop() const {
    return stage == Stage::drained || stage == Stage::halted || stage == Stage::relieved;
  }
};
TROTH_JSON(Leaver, boot, stage)

inline std::string board_key(std::string_view prefix, const std::string& name) {
  return std::string(prefix) + name;
}

// The key of a machine that is to join the catalog's holders, and one that is to leave them.
inline constexpr const char* catalog_move_key = "catalog_move";
// The key, here and in the catalog, of the last era whose files may have a deleted job's variables.
inline constexpr const char* tainted_era_key = "tainted_era";

struct Presence {
  std::string address;
  std::string boot;
  std::string state;  // up, suspect or down
  std::string failure_domain;
};
TROTH_JSON(Presence, address, boot, state, failure_domain)

// The catalog's record of who coordinates. Every write to the catalog is conditional on it.
struct Leader {
  int format = launch::protocol;  // a keeper of an earlier one stops when it reads this
  std::uint64_t term = 0;
  std::string machine;
  std::string boot;
  std::string address;
  std::uint64_t generation = 0;  // of its credentials
  Moment moment{};               // of the catalog, with this write
};
TROTH_JSON(Leader, format, term, machine, boot, address, generation, moment)

}  // namespace troth::keeper
