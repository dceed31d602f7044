#include "sim_keeper/scenario.hpp"

#include "sim_keeper/faults.hpp"
#include "sim_keeper/user.hpp"

namespace troth::keeper::simulated {

namespace {

// A job may wait ten minutes for a checkpoint or a machine, and machines may sit out for as long.
constexpr Duration longest_run = 40min;

class Director {
 public:
  explicit Director(const Scenario& scenario) {
    start_thread(current_process(), {}, [this, scenario] { direct(scenario); });
    schedule(current_process(), longest_run, [this] { give_up(); });
  }

  [[nodiscard]] bool is_over() const { return is_over_; }
  [[nodiscard]] const Monitor& monitor() const { return cluster_.monitor; }

 private:
  void direct(const Scenario& scenario) {
    if (scenario.is_at_site) cluster_.catalog.move_to_site();
    cluster_.has_groups = scenario.has_groups;
    cluster_.failure_domains = dice().among({0U, 0U, 2U, 3U});
    cluster_.catalog.slow_down(dice().among<Duration>({2ms, 2ms, 20ms, 150ms}));
    for (unsigned left = scenario.machines > 0 ? scenario.machines : dice().between(3, 6); left > 0; --left)
      cluster_.start(cluster_.add_machine());
    // As `troth up` does.
    for (Client client(cluster_);
         client.ask("status", {{"census", true}}).at("up") != cluster_.machines.size();)
      sleep_for(200ms);

    const Instant calm = now() + dice().among({15s, 30s});
    for (unsigned users = dice().between(1, 3); users > 0; --users)
      add_user("job" + std::to_string(users), [calm](User& user) { user.play(calm); });
    if (scenario.is_at_site)
      start_thread(current_process(), {}, [this, calm] { faults_.inflict_on_site(calm); });
    faults_.inflict(calm);
    log_line("the faults are over");
    faults_.forget_the_gone();
    for (std::set<std::string> seen_through;
         busy_users_ > 0 || !cluster_.monitor.describe_unsettled().empty(); sleep_for(1s)) {
      for (const JobRecord& job :
           busy_users_ > 0 ? std::vector<JobRecord>() : cluster_.monitor.unended_jobs()) {
        if (!seen_through.insert(job.life).second) continue;
        add_user(job.submission.id,
                 [job](User& user) { user.see_through(job.life, Program::of(job.submission)); });
      }
    }
    is_over_ = true;
  }

  void add_user(const std::string& id, const std::function<void(User&)>& work) {
    ++busy_users_;
    start_thread(new_process("user of " + id), dice().up_to(2s), [this, id, work] {
      User user(cluster_, id);
      work(user);
      --busy_users_;
    });
  }

  void give_up() {
    const auto fail = [this](const std::string& more) {
      const std::string unsettled = cluster_.monitor.describe_unsettled();
      violation("long after the last fault, " + (unsettled.empty() ? "a command has no answer" : unsettled) +
                more);
    };
    schedule(current_process(), 1min, [fail] { fail(""); });
    start_thread(current_process(), {}, [this, fail] {
      const Json status = Client(cluster_).ask("status", Json::object());
      log_line(to_text(status));
      std::string waiting;
      for (const Json& job : status.at("jobs")) {
        if (!has_ended(job.at("state"))) waiting += "; " + job.value("waiting", "");
      }
      fail(waiting);
    });
  }

  Cluster cluster_;
  Faults faults_{cluster_};
  unsigned busy_users_ = 0;
  bool is_over_ = false;
};

}  // namespace

std::map<std::string, std::uint64_t> play(const Scenario& scenario) {
  begin_run(scenario.seed, scenario.traces);
  const Instant began = now();
  // Threads that are never unwound refer to it.
  static const auto* const director = new Director(scenario);
  std::uint64_t steps = 0;
  try {
    for (; !director->is_over(); ++steps) run_next_event();
  } catch (const std::exception& error) {
    violation(std::string("an exception would end the keeper: ") + error.what());
  }
  std::map<std::string, std::uint64_t> counts = director->monitor().counts();
  counts.insert({{"runs", 1}, {"steps", steps}, {"simulated seconds", (now() - began) / 1s}});
  return counts;
}

}  // namespace troth::keeper::simulated
