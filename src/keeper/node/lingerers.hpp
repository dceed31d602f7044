// A job's lingering tasks on this machine, with their processes and values; see launch/lingering.hpp.
// Destroying it kills them. For the loop's thread only.
//
// Invariant: a task is listed for each attempt that prepares here, and awaited in its news, until it has
// ended, is parked or its process has gone. Its value counts only once that process's program is audited.
#pragma once

#include <list>

#include "keeper/node/launcher.hpp"
#include "keeper/rules/lingering.hpp"

namespace troth::keeper {

class Lingerers {
 public:
  // A domain of an attempt that is over.
  struct Remains {
    std::uint32_t attempt = 0;
    std::size_t local = 0;  // its position on this machine
    std::unique_ptr<DomainProcess> process;
    std::vector<int> pids;
    std::string identity;
    std::shared_ptr<Prepared> prepared;
    std::function<Verdict()> audit;  // it blocks
  };

  // `on_answers` follows once it no longer is_asking().
  Lingerers(Machine& machine, Action on_news, const Action& on_answers);

  void take(std::vector<Remains> all);
  // The next attempt must wait meanwhile.
  [[nodiscard]] bool is_asking() const;
  // This machine is to work in it.
  void note_attempt(const Order& order) { last_ = {order.life_in_timeline(), order.attempt}; }
  void follow(const Order& order);
  void tick();
  // Their values stay.
  void stop();

  [[nodiscard]] std::vector<launch::Lingerer> list(std::size_t local) const;
  [[nodiscard]] launch::LingererNews news(std::size_t local, const std::string& identity) const;
  // A value is kept until a cut has it.
  void note_taken(std::uint32_t attempt, const Json& progress);
  void note_cut(const Checkpoint& cut);

  [[nodiscard]] std::vector<int> pids() const;
  void add_to(Tally& tally) const;

 private:
  struct Process : Remains {
    std::optional<launch::Remnant> remnant;  // none until it has answered
    std::vector<std::byte> libraries;
    Tally progress;
    unsigned ticks = 0;  // that it has lasted
    unsigned quiet_ticks = 0;
  };
  struct Task {
    enum class State : std::uint8_t { runs, is_audited, has_value };

    launch::Lingerer lingerer;
    std::shared_ptr<Process> from;
    State state = State::runs;
    Checkpoint taken;  // the first cut that has its value
  };

  void on_message(const std::shared_ptr<Process>& process, const Json& message);
  void on_remnant(const std::shared_ptr<Process>& process, const Json& message);
  void on_exit(const std::shared_ptr<Process>& process);
  void audit(const std::shared_ptr<Process>& process, std::uint64_t name);
  [[nodiscard]] std::uint64_t memory_bytes(std::size_t local) const;

  Machine& machine_;
  Lifetime lifetime_;
  const Action on_news_;
  const Action on_answers_;
  LastWork last_;
  std::list<std::shared_ptr<Process>> processes_;  // that have yet to exit
  std::map<std::uint64_t, Task> tasks_;            // by name
  Duration patience_beside_parked_ = std::chrono::minutes(5);
};

}  // namespace troth::keeper
