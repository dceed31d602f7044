#include "cli/launch/slurm_meeting.hpp"

#include <fcntl.h>
#include <sys/stat.h>

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

constexpr Duration parting_limit = 5s;
constexpr int most_rounds = 5;
constexpr Duration absence_limit = 30s;
constexpr Duration poll_interval = 50ms;
// One server answers every task's looks. So in a long wait they make about 500 a second, however many they
// are.
constexpr Duration pause_for_each_task = 2500us;

// The first few stay alert, since they stand in for the first.
Duration longest_pause(std::uint32_t task, std::uint32_t tasks) {
  return std::max(poll_interval, std::min(poll_interval * task, pause_for_each_task * tasks));
}

void sleep_unless_interrupted(Duration time) {
  for (; time > 0s; time -= poll_interval) {
    std::this_thread::sleep_for(std::min(time, poll_interval));
    check_interrupt();
  }
}

keeper::GuardedFolder enter(const fs::path& folder) {
  make_durable_folder(folder.parent_path());
  const keeper::GuardedFolder parent(folder.parent_path());
  const std::string name = folder.filename();
  if (::mkdir((parent.path() / name).c_str(), S_IRWXU) != 0 && errno != EEXIST)
    keeper::throw_errno(fmt::format("cannot make {}; name a shared folder with --dir", folder.string()));
  keeper::GuardedFolder held = parent.private_folder(name);
  const fs::path mark = held.path() / ("." + name);
  if ((fs::status(held.path()).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
      fs::perms::none)
    throw std::runtime_error(folder.string() + " is not private to this user");
  if (const Names entries = held.entries(); !entries.empty() && std::ranges::count(entries, "." + name) == 0)
    throw std::runtime_error(folder.string() + " has other files than those of this step; move it away");
  if (::mkdir(mark.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    keeper::throw_errno("cannot write to " + folder.string());
  return held;
}

}  // namespace

Meeting::Meeting(fs::path folder, std::uint32_t task, std::uint32_t tasks)
    : folder_(std::move(folder)),
      own_(note_of(task)),
      longest_pause_(longest_pause(task, tasks)),
      parting_limit_(parting_limit + longest_pause(tasks, tasks)),
      held_(enter(folder_)) {}

Meeting::~Meeting() {
  if (!held_.is_in_place()) return;
  keeper::discard(held_.path() / own_);
  for (const Instant deadline = now() + parting_limit_; ended_here_ && anyone_left() && now() < deadline;)
    std::this_thread::sleep_for(poll_interval);
  if (!ended_here_ && anyone_left()) return;
  // Another task may still be posting.
  for (int round = 0; round < most_rounds; ++round) {
    for (const fs::path& entry : keeper::list_folder(held_.path())) keeper::discard(entry);
    if (::rmdir(folder_.c_str()) == 0 || errno != ENOTEMPTY) return;
  }
}

void Meeting::arrive(const Json& details) {
  post(own_, details);
  has_arrived_ = true;
}

void Meeting::post(const std::string& name, const Json& note) const {
  if (!held_.is_in_place())
    throw std::system_error(ENOENT, std::generic_category(), "cannot write to " + folder_.string());
  try {
    keeper::replace_file(held_.path() / name, note.dump());
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot write to " + folder_.string());
  }
}

bool Meeting::has(const std::string& name) const {
  // Listing the folder first makes NFS forget that the note was missing.
  std::error_code ignored;
  (void)fs::directory_iterator(held_.path(), ignored);
  return held_.is_in_place() && fs::exists(held_.path() / name, ignored);
}

std::optional<Json> Meeting::read(const std::string& name) const {
  const std::optional<std::string> text = has(name) ? keeper::read_text(held_.path() / name) : std::nullopt;
  return text ? std::optional(Json::parse(*text)) : std::nullopt;
}

Json Meeting::await(const std::string& name, Instant deadline) const {
  for (const Instant began = now();; pause(began)) {
    if (std::optional<Json> note = read(name)) return *note;
    if (now() > deadline) {
      throw std::runtime_error(fmt::format(
          "the step's other tasks did not come to {}; name a folder that every node shares with --dir, or "
          "run on this node alone with --no-slurm",
          folder_.string()));
    }
  }
}

void Meeting::pause(Instant began) const {
  sleep_unless_interrupted(std::clamp((now() - began) / 8, poll_interval, longest_pause_));
  leave_if_finished();
}

void Meeting::leave_if_finished() const {
  if (is_finished()) throw Finished();
}

bool Meeting::claim_report() const {
  leave_if_finished();
  std::error_code problem;  // a full disk is no other task's claim
  return fs::create_directory(held_.path() / "reporting", problem) ||
         (problem && !keeper::means_absence(problem));
}

void Meeting::finish(const Json& outcome) {
  ended_here_ = true;
  if (!is_finished()) post("finished", outcome);
}

bool Meeting::is_finished() const {
  // Counting tries keeps a pause of this process from using up the time.
  for (auto tries = absence_limit / longest_pause_; !is_given_up_;) {
    if (read("finished")) return true;
    if (std::error_code unknown;
        !has_arrived_ || (held_.is_in_place() && fs::exists(held_.path() / own_, unknown)) || unknown)
      return false;
    // The task that ends the run removes every note.
    if (::access((held_.path() / own_).c_str(), F_OK) != 0 || --tries <= 0) is_given_up_ = true;
    if (!is_given_up_) sleep_unless_interrupted(longest_pause_);
  }
  return true;
}

bool Meeting::anyone_left() const {
  return std::ranges::any_of(keeper::list_folder(held_.path()), [](const fs::path& note) {
    return note.filename().string().starts_with("task-") && !note.has_extension();
  });
}

}  // namespace troth::cli
