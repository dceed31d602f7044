// As much of the Tree as a coordinator uses. For the loop's thread only.
#pragma once

#include "control/connection.hpp"
#include "control/loop.hpp"

namespace troth::keeper {

// In a cluster of this size, a keeper that holds no part of the catalog seldom stands for election.
inline constexpr std::size_t crowd_size = 12;

using NamedAddresses = std::vector<std::pair<std::string, std::string>>;

// How the link to a machine was lost.
enum class Loss { closed, silent, indirect };

struct Absence {
  Loss loss = Loss::closed;
  double quiet_seconds = 0;  // since the last word over that link
};
TROTH_JSON(Absence, loss, quiet_seconds)

// A short silence of a link while jobs run. It is told when it becomes a pause, and again when it is over.
struct Lapse {
  unsigned glances = 0;  // see SilenceRules
  bool is_over = false;
};
TROTH_JSON(Lapse, glances, is_over)

class TreeRoot {
 public:
  static constexpr std::size_t fan_out = 32;

  // What the coordinator hears, while this keeper is the root.
  struct Root {
    std::function<void(const Report&)> on_report;
    std::function<void(const std::string& machine, Absence)> on_gone;
    std::function<void(const std::string& machine)> on_late;  // it may soon be gone
    std::function<void(const std::string& machine, Lapse)> on_lapse;
    Action on_tallies;
  };

  virtual ~TreeRoot() = default;

  // `board` replaces the last coordinator's.
  virtual void lead(std::uint64_t term, const Json& board, Root root) = 0;
  virtual void resign() = 0;
  // Null erases it. An entry of a job goes to the "machines" that it names, and requires that the job has an
  // order.
  virtual void publish(const std::string& key, Json value) = 0;
  virtual void set_deputies(const Names& machines) = 0;  // see Audiences
  virtual void set_ailing(bool ailing) = 0;

  [[nodiscard]] virtual const Json* find(const std::string& key) const = 0;
  [[nodiscard]] virtual Presence presence_of(const std::string& machine) const = 0;
  [[nodiscard]] virtual bool reaches(const std::string& machine) const = 0;
  [[nodiscard]] virtual Stamp version() const = 0;
  [[nodiscard]] virtual Tallies tallies() const = 0;
  [[nodiscard]] virtual std::size_t members() const = 0;
  [[nodiscard]] virtual Timeout allowance() const = 0;

  // What the last coordinator left. Its total is the whole cluster's tally, as it last told its deputies.
  [[nodiscard]] virtual std::string last_coordinator() const = 0;
  [[nodiscard]] virtual Tally last_total(const std::string& token) const = 0;
  // When it was last heard, by the Unix clock; 0 if never.
  [[nodiscard]] virtual double rooted_at() const = 0;
};

}  // namespace troth::keeper
