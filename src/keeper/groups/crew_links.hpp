// Links from this machine to some of a job's crew, each dialled again whenever it breaks. A dispatcher has
// them, and so has each foreman: see crew_tree.hpp. For the loop's thread only.
//
// A message down a link may have the machine's own "orders", the "seats" that it is to link to, and messages
// "for" those. One up has "reports", each with its "machine" and that one's "serial".
#pragma once

#include "keeper/groups/crew_tree.hpp"
#include "keeper/node/attempt.hpp"

namespace troth::keeper {

class CrewLinks {
 public:
  CrewLinks(Machine& machine, Attempt::Addresses address_of, std::function<void(Json&)> on_report);
  ~CrewLinks();
  CrewLinks(const CrewLinks&) = delete;
  CrewLinks& operator=(const CrewLinks&) = delete;
  CrewLinks(CrewLinks&&) = delete;
  CrewLinks& operator=(CrewLinks&&) = delete;

  // `call` names the job and its dispatcher.
  void follow(const Seats& seats, Json call);
  // It is lost if the link is down. The first report on the next one says that it is the first.
  void post(const std::string& machine, const Json& message) const;
  void tick();

 private:
  struct Link {
    Seat seat;
    std::shared_ptr<Connection> connection;
    bool is_dialling = false;  // or open
    unsigned dial_in_ticks = 0;
  };

  void dial(const std::string& name, Link& link);
  [[nodiscard]] Link* find(const std::string& name, const Seat& seat);

  Machine& machine_;
  const Attempt::Addresses address_of_;
  const std::function<void(Json&)> on_report_;
  Json call_;
  std::map<std::string, Link> links_;
  std::shared_ptr<std::atomic<bool>> over_ = std::make_shared<std::atomic<bool>>(false);
  Lifetime lifetime_;
};

}  // namespace troth::keeper
