// One machine's share of a modelled attempt. The root's does all the work of program.hpp, but only while
// every working machine runs and can reach it. Each saves a part at every cut.
#pragma once

#include "sim_keeper/program.hpp"

namespace troth::keeper::simulated {

// An empty object if no coordinator has answered.
[[nodiscard]] Json ask_about_mail(const Keeper& keeper, const Order& order, const std::string& type,
                                  Json request);

class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  static constexpr const char* identity = "model";  // of all nodes

  Attempt(Keeper& keeper, Order order, std::size_t position);

  void prepare();
  // Repeats are harmless.
  void follow_layout(const Json& packed);
  void follow(const Signal& signal);
  // It has been told to stop, though its nodes may take a while to.
  void abandon() { is_over_ = true; }
  void end_nodes();
  void complain(Trouble trouble, std::string text);
  // It is "" for a group that is handed back.
  void take_group_result(std::uint64_t serial, const std::string& result);

  [[nodiscard]] const Order& order() const { return order_; }
  [[nodiscard]] Instant began() const { return began_; }
  [[nodiscard]] const Share& share() const { return share_; }
  [[nodiscard]] const Tally& tally() const { return tally_; }

 private:
  // Runs that on a thread of its own, after `delay`, unless the attempt is over by then.
  void begin(Duration delay, std::function<void()> work);
  void start_nodes(const Checkpoint& cut);
  void repair(const std::vector<Part>& committed, const std::vector<Part>& loaded);
  void save(const Part& part);
  [[nodiscard]] bool copy(const Part& part) const;

  // These are the root's.
  void lead(Work work);
  // Null unless it runs, and can be reached.
  [[nodiscard]] Attempt* peer(std::size_t position) const;
  // Requires: every working machine has been reached.
  void check_repairs() const;
  void cut_if_due(const Work& work);
  // These make one try.
  void read_message(Work& work);
  void emit_file(Work& work);
  void make_result(const Work& work);
  // Returns whether all have returned.
  [[nodiscard]] bool await_groups(const Program& program, const Work& work);

  Keeper& keeper_;
  const Order order_;
  const std::size_t position_;
  Share share_{.token = order_.token};
  Tally tally_{.attempt = order_.attempt};
  Signal signal_;
  std::optional<Names> partners_;  // none until it is laid out
  const Instant began_ = now();
  bool is_over_ = false;
  Layout layout_;
  const bool has_thin_link_ = dice().one_in(3);
  const bool has_slow_disk_ = dice().one_in(8);  // so a loss may come while only its part is unwritten
  bool is_repairing_ = false;
  std::optional<Part> uncopied_;  // the latest that was left out meanwhile
  std::int64_t epoch_ = 0;        // of the latest cut
  Instant next_cut_;
  std::optional<std::map<std::uint64_t, std::string>> awaited_;  // the groups' right results, by serial
};

}  // namespace troth::keeper::simulated
