// All that a modelled keeper does for groups, as JobGroups and group_stores.hpp do in a real one.
#pragma once

#include "sim_keeper/dispatcher.hpp"
#include "sim_keeper/hand.hpp"

namespace troth::keeper::simulated {

class Groups {
 public:
  explicit Groups(Keeper& keeper);

  void follow_board();
  void tick();
  // From the root's thread, once in an attempt of the trunk. It may block.
  void want(const Order& order, const std::vector<GroupPlan::Request>& requests);
  void add_to(Report& report) const;
  void add_to(const std::string& job, Tally& tally) const;
  // None if the request is not about groups.
  [[nodiscard]] std::optional<Json> serve(const Json& request);

  // These two block.
  [[nodiscard]] std::optional<GroupWork> fetch_part(const std::vector<GroupCopy>& sources) const;
  [[nodiscard]] std::vector<GroupCopy> locate(const Order& job, const Checkpoint& checkpoint) const;

  GroupStores& stores;

 private:
  struct Job {
    std::string life;  // in its timeline
    std::shared_ptr<Hand> hand;
    std::shared_ptr<Dispatcher> dispatcher;
  };

  // The board's, or an empty one.
  template <class Entry>
  [[nodiscard]] Entry entry_of(std::string_view prefix, const std::string& job) const;
  [[nodiscard]] std::optional<Crew> crew_of(const Order& order) const;
  void follow(const std::string& id, Job& job);
  // Null if there is none, or it is of a lost past.
  [[nodiscard]] const GroupWork* find_part(const std::string& store, const Checkpoint& checkpoint) const;
  [[nodiscard]] Json answer_dispatcher(const Json& call);
  [[nodiscard]] Json list_copies(const Json& request) const;
  [[nodiscard]] Json shelter_part(const Json& request);
  [[nodiscard]] Json list_in_use(const Json& request) const;

  Keeper& keeper_;
  std::map<std::string, Job> jobs_;
};

}  // namespace troth::keeper::simulated
