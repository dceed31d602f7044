#include "cli/trace/why.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cli/output.hpp"
#include "cli/receipts.hpp"
#include "cli/trace/inquiry.hpp"
#include "control/diagnosis.hpp"

namespace troth::cli {
namespace {

using namespace std::chrono_literals;
using keeper::Findings;
using keeper::Load;

constexpr const char* result_id = "0.0.0.0";
constexpr std::size_t most_listed = Findings::most_listed;
constexpr double notable_seconds = 1;

template <class... Arguments>
void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  print_text(one_line(fmt::format(format, std::forward<Arguments>(arguments)...)));
}

std::string counted(std::size_t count, const char* noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string name_of(const Json& promise) {
  const std::string label = promise["label"];
  const std::string maker = promise["maker"];
  if (promise.contains("own"))
    return fmt::format("{}, made by {}", label.empty() ? "a promise" : "promise '" + label + "'", maker);
  return maker.empty() ? "promise " + promise["id"].get<std::string>() : "the result of " + maker;
}

std::string state_of(const Json& task) {
  const std::string state = task["state"];
  const std::string place =
      fmt::format("on node {} of {}", task["node"].get<unsigned>(), task["machine"].get<std::string>());
  if (state == "held") return "held back " + place + " until memory is free";
  if (state == "ready") return "queued " + place;
  const double seconds = task.value("seconds", 0.0);
  return fmt::format("{} {}{}", state, place,
                     seconds < notable_seconds ? "" : fmt::format(" for {:.0f} s", seconds));
}

class Explainer {
 public:
  Explainer(Inquiry& inquiry, Findings survey)
      : inquiry_(inquiry),
        survey_(std::move(survey)),
        stalled_(survey_.load.still_seconds >= notable_seconds) {}

  void say_load() const;
  void say_roots();
  void say_long_tasks() const;

 private:
  void count_readers(const std::set<std::string>& promises);
  [[nodiscard]] std::size_t readers_of(const std::string& promise);
  void say_readers(const std::string& promise);
  void say_root(const Trail& trail);
  void say_held_up(const std::string& root, const std::vector<Trail>& trails);

  Inquiry& inquiry_;
  const Findings survey_;
  const bool stalled_;
  std::map<std::string, Json> counted_;  // promises with their readers, by id
};

// The promise at which a trail ends.
const Json& root_of(const Trail& trail) {
  if (trail.end == Trail::End::cycle) return trail.cycle.front()["promise"];
  return trail.end == Trail::End::task ? trail.last["promise"] : trail.next;
}

void Explainer::say_load() const {
  const Load& load = survey_.load;
  const std::size_t idle = load.workers - load.busy;
  const std::size_t others = load.ready + load.held + load.busy;
  say("{}; {} of {} busy; {} queued, {} waiting for promises",
      stalled_ ? fmt::format("no task has ended for {:.0f} s", load.still_seconds)
               : fmt::format("{} a second", counted(static_cast<std::size_t>(load.task_rate), "task")),
      load.busy, counted(load.workers, "worker"), counted(load.ready, "task"),
      std::max(load.unfinished, others) - others);

  for (const Load& domain : survey_.holding) {
    say("{} holds back {}: it has used {:.2f} of its {:.2f} GB", domain.machine, counted(domain.held, "task"),
        static_cast<double>(domain.memory_bytes) / 1e9, static_cast<double>(domain.budget_bytes) / 1e9);
  }
  if (const Load& fullest = survey_.fullest; idle > load.busy / 2 && fullest.ready > 4 * fullest.workers) {
    say("{} has {} queued while {} idle", fullest.machine, counted(fullest.ready, "task"),
        idle == 1 ? "1 worker is" : fmt::format("{} workers are", idle));
  }
}

void Explainer::count_readers(const std::set<std::string>& promises) {
  const Findings findings = inquiry_.ask_all({{"promises", promises}});
  for (const Json& promise : findings.promises) {
    if (!promise.is_null()) counted_[promise["id"]] = promise;
  }
}

std::size_t Explainer::readers_of(const std::string& promise) {
  return counted_[promise].is_null() ? 0 : counted_[promise]["readers"].get<std::size_t>();
}

void Explainer::say_readers(const std::string& promise) {
  const std::size_t tasks = readers_of(promise);
  if (tasks == 0) return;
  const Json& known = counted_[promise];
  const std::string example = known.value("reader", "a task");
  const std::string place =
      known["machines"] == 1 ? known["machine"].get<std::string>() : counted(known["machines"], "machine");
  if (tasks == 1) return say("  awaited by  {}, on {}", example, place);
  say("  awaited by  {} tasks on {}, such as {}", tasks, place, example);
}

void Explainer::say_root(const Trail& trail) {
  const Json& root = root_of(trail);
  if (trail.end == Trail::End::cycle) {
    say("These wait for each other, and will for ever:");
    for (const Json& step : trail.cycle) {
      say("  {}", name_of(step["promise"]));
      say("    held by {}, {}", step["setter"]["task"].get<std::string>(), state_of(step["setter"]));
    }
    return;
  }
  say("{} {}", trail.end == Trail::End::unfinished ? "The wait was followed as far as" : "The wait ends at",
      name_of(root));
  if (trail.end == Trail::End::task && root.contains("own")) {
    say("  held by     {}, {}", trail.last["setter"]["task"].get<std::string>(),
        state_of(trail.last["setter"]));
  } else if (trail.end == Trail::End::task) {
    say("  which is    {}", state_of(trail.last["setter"]));
  } else if (trail.end == Trail::End::set) {
    say("  which is    set, and on its way to those who wait");
  } else if (trail.end == Trail::End::lost) {
    say("  held by     {}",
        inquiry_.silent().empty()
            ? "a task that was not found; it may be on its way between machines"
            : "a task on a machine that does not answer, such as " + inquiry_.silent().begin()->first);
  }
  say_readers(root["id"]);
}

void Explainer::say_held_up(const std::string& root, const std::vector<Trail>& trails) {
  std::set<std::string> said{root, result_id};
  for (const Trail& trail : trails) {
    for (const Json& step : trail.cycle) said.insert(step["promise"]["id"]);
  }
  std::set<std::string> names;
  const auto say_once = [&](const Json& promise) {
    if (promise.is_null() || said.contains(promise["id"]) || names.size() == most_listed) return;
    if (!names.insert(name_of(promise)).second) return;
    const std::size_t tasks = readers_of(promise["id"]);
    say("  holds up    {}{}", name_of(promise),
        tasks > 1 ? fmt::format(", which {} tasks await", tasks) : "");
  };
  for (const Trail& trail : trails) say_once(counted_[trail.start]);
  for (const Trail& trail : trails) {
    std::for_each(trail.own.rbegin(), trail.own.rend(), [&](const Json& step) { say_once(step["promise"]); });
  }
  const Trail& first = trails.front();
  if (first.start != result_id) return;
  say("  holds up    the {}'s result{}", inquiry_.is_of_group() ? "group" : "job",
      first.cycle.empty() ? ", through " + counted(first.tasks, "task") : "");
}

void Explainer::say_roots() {
  Names starts = survey_.most_crowded(most_listed + 1);
  std::erase(starts, result_id);
  starts.resize(std::min(starts.size(), most_listed));
  starts.insert(starts.begin(), result_id);
  inquiry_.look_up(starts);
  // The wait of a job that moves is soon out of date.
  const Instant deadline = keeper::now() + (stalled_ ? 3s : 500ms);
  Names roots;
  std::map<std::string, std::vector<Trail>> trails;
  std::set<std::string> mentioned;
  for (const std::string& start : starts) {
    const Trail trail =
        inquiry_.follow(start, start == result_id ? deadline - (stalled_ ? 1s : 250ms) : deadline);
    if (trail.end == Trail::End::set && (trail.last.is_null() || !stalled_)) continue;
    const std::string root = root_of(trail)["id"];
    if (!trails.contains(root)) roots.push_back(root);
    trails[root].push_back(trail);
    mentioned.insert({start, root});
    for (const Json& step : trail.own) mentioned.insert(step["promise"]["id"].get<std::string>());
  }
  if (!roots.empty()) count_readers(mentioned);
  if (inquiry_.is_outdated()) return;
  for (const std::string& root : roots) {
    print_text("");
    say_root(trails[root].front());
    say_held_up(root, trails[root]);
  }
}

void Explainer::say_long_tasks() const {
  std::vector<Json> tasks;
  std::ranges::copy_if(survey_.running, std::back_inserter(tasks),
                       [](const Json& task) { return task["seconds"] >= notable_seconds; });
  if (!tasks.empty()) print_text("\nThe longest tasks:");
  for (const Json& task : tasks) {
    const auto tied = task.value("tied", std::size_t{0});
    say("  {}, {}{}", task["task"].get<std::string>(), state_of(task),
        tied == 0 ? "" : fmt::format(", with {} queued for that node alone", counted(tied, "task")));
  }
}

// Late keepers come first, since each hides the machines below it.
void say_silent(const Inquiry& inquiry, const std::map<std::string, std::string>& silent, const char* words) {
  std::vector<std::pair<std::string, std::string>> machines(silent.begin(), silent.end());
  std::ranges::stable_partition(
      machines, [&](const auto& each) { return inquiry.late_keepers().contains(each.first); });
  std::size_t listed = 0;
  for (const auto& [machine, failure] : machines) {
    if (listed++ < most_listed) say("{} {}, which does not answer: {}", words, machine, failure);
  }
  if (listed > most_listed) say("and {} more", listed - most_listed);
}

// Returns whether every machine answered.
bool inquire(Client& client, const std::string& id, const std::string& group) {
  Inquiry inquiry(client, id, group);
  const Findings survey = inquiry.ask_all(Json::object());
  const std::map<std::string, std::string> silent_at_first = inquiry.silent();
  say_silent(inquiry, silent_at_first, "the job waits for");
  if (survey.load.workers != 0 && !inquiry.is_outdated()) {
    Explainer explainer(inquiry, survey);
    explainer.say_load();
    (void)std::fflush(stdout);
    explainer.say_roots();
    explainer.say_long_tasks();
  }
  if (inquiry.is_outdated()) {
    say("an attempt ended or began meanwhile; ask again");
    return false;
  }

  std::map<std::string, std::string> silent_later = inquiry.silent();
  std::erase_if(silent_later, [&](const auto& each) { return silent_at_first.contains(each.first); });
  if (!silent_later.empty()) print_text("");
  say_silent(inquiry, silent_later, "this may leave out");
  return inquiry.silent().empty();
}

void inquire_in_groups(Client& client, const std::string& id, std::size_t running) {
  const Findings all = Inquiry(client, id, keeper::every_group).ask_all(Json::object());
  for (const auto& [token, load] : all.groups) {
    print_text("");
    say("In the group on {}:", load.machine);
    inquire(client, id, token);
  }
  if (running > all.groups.size())
    print_text(fmt::format("\n{} not shown", counted(running - all.groups.size(), "other group")));
}

Json report_on(Client& client, const std::string& id, Duration patience) {
  return client.try_call("wait", glance_at(client, id), patience);
}

void say_last_failure(const Json& job) {
  const std::string failure = job.value("last_failure", "");
  if (!failure.empty()) print_text("the last attempt ended because " + as_text(failure));
}

}  // namespace

void explain_job(Client& client, const std::string& id) {
  const Json job = report_on(client, id, 3s);
  if (job.contains("again")) return print_text(as_text(job["again"].get<std::string>()));
  print_text(describe_progress(job));
  if (!job.value("error", "").empty()) print_text(as_text(job["error"].get<std::string>()));
  say_last_failure(job);
  for (const std::string& line : keeper::describe_diagnosis(job)) say("{}", line);
  if (keeper::has_ended(job.at("state"))) return;

  const Names so_far = inquire(client, job.at("id"), "") ? diagnose_running(client, job) : Names();
  if (!so_far.empty()) print_text("\nSo far:");
  for (const std::string& line : so_far) say("  {}", line);
  if (const Json groups = job.value("groups", Json()); !groups.is_null())
    inquire_in_groups(client, job.at("id"), groups.at("running"));
  try {
    // An attempt that ended just after the first report left nobody to ask.
    const Json later = report_on(client, id, 0s);
    const auto differs = [&](const char* key) { return later.value(key, Json()) != job.value(key, Json()); };
    if (differs("last_failure") || differs("attempts")) say_last_failure(later);
  } catch (const NoAnswer& error) {
    say("{}", error.what());
  } catch (const keeper::Refusal& error) {
    say("{}", error.what());  // the job has been deleted
  }
}

}  // namespace troth::cli
