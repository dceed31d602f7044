#include "runtime/node/process_host.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <set>

#include "base/linux.hpp"
#include "base/standard_streams.hpp"
#include "launch/driver.hpp"
#include "launch/file_names.hpp"
#include "launch/library_copies.hpp"
#include "launch/result_room.hpp"
#include "runtime/budget/lock_waiters.hpp"
#include "runtime/guest/libraries.hpp"
#include "runtime/inspect/crash.hpp"
#include "runtime/inspect/lock_deadlock.hpp"
#include "runtime/inspect/memory_census.hpp"
#include "runtime/inspect/output_files.hpp"
#include "runtime/node/driver_desk.hpp"
#include "runtime/node/parking.hpp"
#include "runtime/node/starting.hpp"

namespace troth::runtime {
namespace {

bool was_killed(pid_t child) {
  siginfo_t ending{};
  waitid(P_PID, static_cast<id_t>(child), &ending, WEXITED | WNOHANG | WNOWAIT);
  return ending.si_code == CLD_KILLED && (ending.si_status == SIGKILL || ending.si_status == SIGTERM);
}

constexpr std::chrono::milliseconds progress_interval{500};

std::string name_problem(const report& result, DirectMail& mail) {
  std::set<std::string_view> names;
  for (const file& output : result.files) {
    const std::string& name = output.name;
    if (name.empty() || name == "." || name == ".." ||
        name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
      return fmt::format("the result's file '{}' needs a plain name, with no folder", name);
    }
    if (name.size() > NAME_MAX)
      return fmt::format("the name of the result's file '{}' is over the limit of {} bytes", name, NAME_MAX);
    if (!names.insert(name).second) return fmt::format("the result has two files named '{}'", name);
    if (mail.has_emitted(name)) return launch::shared_name_error(name);
  }
  return "";
}

}  // namespace

ProcessHost::ProcessHost(const launch::Launch& launch, Domain& domain, LibraryCensus* libraries)
    : launch_(launch),
      domain_(domain),
      libraries_(libraries),
      inspector_(domain),
      files_(launch.result_dir, !has_keeper()),
      direct_mail_(domain, launch.result_dir, launch.messages_dir,
                   [this](std::uint32_t serial, bool is_ready) {
                     threads_->with_housekeeper(
                         [&](Housekeeper& housekeeper) { housekeeper.mail_answered(serial, is_ready); });
                   }) {}

ProcessHost::~ProcessHost() {
  await_own_threads();
  if (ending_ >= 0) close(ending_);
}

void ProcessHost::await_own_threads() {
  background_.wait();
  store_work_.wait();
  if (listener_.joinable()) listener_.join();
  desk_.reset();
}

// Tasks may still be running, so nothing is unwound.
void ProcessHost::leave(std::string_view complaint) {
  if (!has_keeper()) {
    files_.abandon();
    direct_mail_.abandon();
  }
  (void)std::fflush(stdout);
  if (!complaint.empty())
    domain_.attempt.is_driven && !has_keeper() ? launch::tell_driver(launch::LinkWord::ended, complaint)
                                               : complain(complaint);
  std::_Exit(1);
}

void ProcessHost::tell(const nlohmann::json& message) {
  const std::string line = message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
  const std::lock_guard hold(telling_);
  for (std::string_view rest = line; !rest.empty();) {
    const ssize_t sent = send(launch_.control_fd, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR && errno != EAGAIN) leave("");
    if (sent > 0) rest.remove_prefix(static_cast<std::size_t>(sent));
  }
}

void ProcessHost::watch(Threads& threads, const std::vector<pid_t>& nodes, const std::string& identity) {
  threads_ = &threads;
  if (domain_.attempt.is_driven && domain_.index == 0)
    desk_ = std::make_unique<DriverDesk>(launch_, domain_, threads);
  if (has_keeper()) {
    tell({{"type", "started"}, {"protocol", launch::protocol}, {"pids", nodes}, {"identity", identity}});
  }
  if (!has_keeper()) ending_ = eventfd(0, EFD_CLOEXEC);
  start_patiently(
      [&] { listener_ = std::thread([this, nodes, serving = thread_id()] { listen(nodes, serving); }); });
}

void ProcessHost::listen(const std::vector<pid_t>& nodes, int serving_thread) {
  note_runtime_thread();
  std::vector<pollfd> watched{{has_keeper() ? launch_.control_fd : ending_, POLLIN, 0}};
  for (const pid_t pid : std::span(nodes).subspan(1)) {
    watched.push_back({open_exit_watch(pid), POLLIN, 0});
  }
  std::string unread;
  LockDeadlock locks(domain_, serving_thread);
  for (Instant next_progress = domain_.clock.now() + progress_interval;;) {
    Duration rest = progress_interval;
    if (has_keeper()) rest = std::clamp(next_progress - domain_.clock.now(), {}, inspector_.sampler().tend());
    const timespec timeout{0, std::min<Duration>(rest, progress_interval).count()};
    ppoll(watched.data(), watched.size(), &timeout, nullptr);
    if (ended_.load()) return;
    // A thread that finds the heap full stops for good, and it may be the one that would have said so.
    if (domain_.has_failed()) failed(domain_.failure.data());
    if (const char* const misuse = domain_.attempt.misuse_of_input()) failed(misuse);
    for (std::size_t node = 1; node < watched.size(); ++node) {
      if (watched[node].revents == 0) continue;
      complain(fmt::format("node {} (process {}) has died", node, nodes[node]));
      // The keeper hears only how this process ends, and a kill from outside is not held against the job.
      if (has_keeper() && was_killed(nodes[node])) (void)raise(SIGKILL);
      leave("");
    }
    if (!has_keeper()) {
      if (const std::string deadlock = locks.look(); !deadlock.empty()) failed(deadlock);
      continue;
    }
    if (watched[0].revents != 0) {
      std::array<char, 4096> chunk{};
      const ssize_t size = read(launch_.control_fd, chunk.data(), chunk.size());
      if (size == 0 || (size < 0 && errno != EINTR && errno != EAGAIN)) leave("");
      unread.append(chunk.data(), std::max<ssize_t>(size, 0));
      for (std::size_t end = 0; (end = unread.find('\n')) != std::string::npos; unread.erase(0, end + 1)) {
        obey(nlohmann::json::parse(unread.substr(0, end)));
        if (ended_.load()) return;
      }
    }
    if (const Instant now = domain_.clock.now(); now >= next_progress) {
      next_progress = now + progress_interval;
      tell_progress();
    }
  }
}

void ProcessHost::obey(const nlohmann::json& order) {
  const std::string type = order.at("type");
  if (type == "committed" || type == "young" || type == "abandoned") {
    threads_->with_housekeeper([&](Housekeeper& housekeeper) {
      housekeeper.checkpoint_settled(order.at("epoch"), type != "abandoned");
    });
  } else if (type == "outlook") {
    const CutOutlook outlook{order.at("seconds_between_losses"),
                             to_duration(order.at("bookkeeping_seconds"))};
    threads_->with_housekeeper([&](Housekeeper& housekeeper) { housekeeper.expect(outlook); });
  } else if (type == "pause" || type == "go_on") {
    Epoch epoch = 0;
    threads_->with_housekeeper([&](Housekeeper& housekeeper) { epoch = housekeeper.pause(type == "pause"); });
    if (type == "pause" && domain_.index == 0) tell({{"type", "paused"}, {"epoch", epoch}});
  } else if (type == "return") {
    ended_.store(true);
    threads_->stop();
  } else if (type == "notice") {
    libraries_->take(true);
  } else if (type == "salvage") {
    threads_->with_housekeeper([&](Housekeeper& housekeeper) { housekeeper.salvage(order.at("epoch")); });
  } else if (type == "linger") {
    if (!is_parking_allowed()) return lingering({});
    if (desk_) desk_->stop();
    threads_->with_housekeeper([&](Housekeeper& housekeeper) { housekeeper.linger(); });
    dup2(STDIN_FILENO, launch_.listener_fd);  // the next attempt may need its port
    tell_progress();
  } else if (type == "lingerers") {
    const launch::LingererNews news = order;
    for (const std::vector<std::byte>& bytes : news.libraries) {
      ByteReader in(bytes);
      libraries_->inherit(OpenedLibraries::decode(in));
    }
    threads_->with_housekeeper([&](Housekeeper& housekeeper) { housekeeper.hear(news); });
  } else if (type == "group_returned") {
    threads_->with_housekeeper([&](Housekeeper& housekeeper) { housekeeper.group_returned(order); });
  } else if (type == "mail_ready" || type == "mail_unsent") {
    threads_->with_housekeeper([&](Housekeeper& housekeeper) {
      for (const std::uint32_t serial : order.at("serials"))
        housekeeper.mail_answered(serial, type == "mail_ready");
    });
  } else if (type == "synced") {
    if (desk_) desk_->note_synced(order.at("epoch"));
  } else if (type == "ask") {
    const nlohmann::json& what = order.at("what");
    nlohmann::json answer = what.contains("libraries")
                                ? nlohmann::json{{"libraries", opened_libraries().list()}}
                                : inspector_.answer(what);
    answer.update({{"type", "answer"}, {"id", order.at("id")}});
    tell(answer);
  }
}

void ProcessHost::post(const std::vector<launch::MailRequest>& requests) {
  if (!has_keeper()) return direct_mail_.post(requests);
  tell({{"type", "mail"}, {"requests", requests}});
}

void ProcessHost::cannot_emit(std::string_view why) {
  if (!has_keeper()) leave(fmt::format("cannot write an emitted file: {}", why));
  tell({{"type", "unwritten"}, {"error", fmt::format("an emitted file: {}", why)}});
}

void ProcessHost::tell_progress() {
  const bool lacks_histories = domain_.cut.unsavable.load() != 0;
  const bool would_fit = lacks_histories && missing_histories_would_fit(domain_);
  std::string note;
  if (const std::string error = domain_.errors.first_uncaught(); !error.empty()) {
    note = "a task threw, and the job fails unless the error is caught or unused: " + error;
  } else if (lacks_histories) {
    note = "checkpoints wait for each coroutine to end whose history outgrew its room on the disk";
  } else if (const std::size_t held = domain_.budget.held_tasks(); held != 0) {
    note = fmt::format("{} tasks are held back until memory is free", held);
  } else if (const std::uint64_t cold = domain_.store.cold_bytes.load() >> 20; cold != 0) {
    note = fmt::format("{} MiB of a machine's values are on its disk", cold);
  }
  const auto ready = static_cast<std::int64_t>(domain_.scheduler.ready_tasks());
  tell({{"type", "progress"},
        {"tasks", domain_.total(&WorkerState::finished)},
        {"waiting", std::max<std::int64_t>(0, domain_.total(&WorkerState::unfinished) - ready)},
        {"ready", ready},
        {"memory_bytes", domain_.budget.used()},
        {"cold_bytes", domain_.store.cold_bytes.load()},
        {"network_bytes", domain_.network_bytes.get()},
        {"work_seconds", static_cast<double>(domain_.total(&WorkerState::work_nanoseconds)) * 1e-9},
        {"fraction", domain_.progress.whole()},
        {"parts", domain_.progress.parts()},
        {"note", note},
        {"is_idle", domain_.driver.is_idle.load()},
        {"histories_would_fit", would_fit},
        {"histories_would_not_fit", lacks_histories && !would_fit},
        {"nodes", inspector_.observe_nodes()},
        {"longest_task_seconds", inspector_.longest_task_seconds()},
        {"stillness", task_watch_.look()},
        {"taken", taken_values(domain_)},
        {"hot", inspector_.hot_promises()}});
}

void ProcessHost::write_result(const std::function<void()>& step) {
  if (refused_result_) return;
  try {
    step();
  } catch (const std::system_error& problem) {
    constexpr std::array disks_faults{ENOSPC, EDQUOT, EIO, EROFS};
    if (has_keeper() && std::ranges::count(disks_faults, problem.code().value()) > 0)
      tell({{"type", "unwritten"}, {"error", problem.what()}});
    leave(fmt::format("cannot write the result: {}", problem.what()));
  }
}

void ProcessHost::expect_result(std::uint64_t bytes) {
  if (domain_.attempt.checkpoints)
    launch::make_room_for_result(launch_.result_dir, bytes, launch_.checkpoint_dir);
}

void ProcessHost::begin_result(const report& result) {
  const std::string problem = name_problem(result, direct_mail_);
  refused_result_ = !problem.empty();
  if (refused_result_) return failed(problem);
  write_result([&] {
    for (std::size_t index = 0; const file& output : result.files) {
      files_.begin(has_keeper() ? fmt::format("file-{}", index++) : output.name,
                   std::as_bytes(output.bytes.span()));
    }
  });
}

void ProcessHost::append_to_result(const report& /*result*/, std::size_t file, Bytes piece) {
  write_result([&] { files_.append(file, piece); });
}

std::uint64_t ProcessHost::append_to_segment(Bytes bytes) {
  std::uint64_t offset = 0;
  write_result([&] { offset = segment_.append(bytes); });
  return offset;
}

std::optional<Segment> ProcessHost::close_segment() {
  std::optional<Segment> segment;
  write_result([&] { segment = segment_.close(); });
  return segment;
}

void ProcessHost::finished(const report& result, const Totals& totals) {
  write_result([&] {
    if (has_keeper()) return tell_done(result, totals);
    direct_mail_.close();
    const std::vector<std::string> spared = files_.publish(*domain_.attempt.direct_inputs);
    const UnreadErrors& unread = totals.unread_errors;
    for (const std::string& error : unread.first) complain("no task read this error: " + error);
    if (unread.count > unread.first.size())
      complain(fmt::format("{} errors in all were not read", unread.count));
    if (totals.leaked_promises != 0) complain(fmt::format("{} promises leaked", totals.leaked_promises));
    if (!domain_.attempt.is_driven) print_text(result.text);
    for (const std::string& message : spared) complain(message);
    if (!spared.empty()) leave("");
    ended_.store(true);
    eventfd_write(ending_, 1);
    threads_->stop();
  });
}

void ProcessHost::tell_done(const report& result, const Totals& totals) {
  const UnreadErrors& unread = totals.unread_errors;
  files_.begin("text", std::as_bytes(std::span(result.text)));
  nlohmann::json files = nlohmann::json::array();
  for (const file& output : result.files) {
    files.push_back({{"name", launch::encode_name(output.name)},
                     {"path", files_.name_of(files.size())},
                     {"blob", files_.blob_of(files.size())}});
  }
  (void)std::fflush(stdout);
  std::uint64_t workers = 0;
  for (const launch::Domain& each : launch_.domains) workers += std::uint64_t{each.nodes} * each.workers;
  const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
  launch::Spending spent = spending_of(totals.profile, totals.moments);
  spent.is_driven = domain_.attempt.is_driven;
  nlohmann::json done = spent.figures();
  done.update({{"type", "done"},
               {"parts", domain_.progress.parts()},
               {"text_file", "text"},
               {"text_blob", files_.blob_of(files.size())},
               {"files", files},
               {"spread", segment_.describe(totals.segments)},
               {"may_have_emitted", totals.may_have_emitted},
               {"libraries", totals.libraries.list()},
               {"tasks", totals.tasks},
               {"restored_tasks", totals.restored_tasks},
               {"leaked_promises", totals.leaked_promises},
               {"unread_errors", {{"count", unread.count}, {"first", unread.first}}},
               {"network_bytes", totals.network_bytes},
               {"network_packets", totals.network_packets},
               {"peak_heap_bytes", totals.peak_heap_bytes},
               {"evicted_bytes", totals.evictions.evicted_bytes},
               {"eviction_written_bytes", totals.evictions.written_bytes},
               {"read_back_bytes", totals.evictions.read_bytes},
               {"stolen_tasks", totals.stolen_tasks},
               {"most_home_copies_sent", totals.burden.home.copies_sent},
               {"most_home_operations", totals.burden.home.operations},
               {"most_relay_copies_sent", totals.burden.relay.copies_sent},
               {"most_relay_operations", totals.burden.relay.operations},
               {"most_copies_received", totals.burden.relay.copies_received},
               {"relayed_copies", totals.burden.relayed_copies},
               {"remote_operations",
                {{"atomics", totals.operations.atomics},
                 {"puts", totals.operations.puts},
                 {"gets", totals.operations.gets},
                 {"messages", totals.operations.messages}}},
               {"workers", workers},
               {"run_seconds", seconds(totals.run)},
               {"work_seconds", seconds(totals.work)},
               {"path_seconds", seconds(totals.path)},
               {"runtime_seconds", seconds(totals.runtime)}});
  tell(done);
}

void ProcessHost::failed(std::string_view cause) {
  if (reported_failure_.exchange(true)) return;
  if (domain_.may_fit_without_groups()) return groups_failed(cause);
  const std::string error = std::string(cause) + (domain_.budget.has_failed() ? memory_census(domain_) : "");
  if (!has_keeper()) leave(error);
  tell({{"type", "failed"},
        {"error", error},
        {"no_memory", domain_.budget.has_failed()},
        {"no_disk", domain_.store.lacked_disk_bytes.load() != 0 && !domain_.attempt.disk->is_in_memory()}});
}

void ProcessHost::stop_if_input_was_misused() {
  const char* const misuse = domain_.attempt.misuse_of_input();
  if (misuse == nullptr) return;
  failed(misuse);
  // To exit would look to the other machines like a fault, and the job would be tried again.
  for (;;) pause();
}

void ProcessHost::tell_part(const char* type, Epoch epoch, const SavedPart& part) {
  tell({{"type", type},
        {"epoch", epoch},
        {"manifest", part.files.empty() ? "" : part.files.back()},
        {"files", part.files},
        {"has_running_task", part.has_running_task},
        {"memory_bytes", part.memory_bytes}});
}

void ProcessHost::saved(Epoch epoch, const SavedPart& part) {
  if (part.is_overtaken) tell({{"type", "paused"}, {"epoch", epoch + 1}});
  tell_part("checkpoint", epoch, part);
}

void ProcessHost::save_failed(Epoch epoch, std::string_view error) {
  tell({{"type", "checkpoint_failed"}, {"epoch", epoch}, {"error", error}});
}

void ProcessHost::salvaged(Epoch epoch, const SavedPart& part) { tell_part("salvaged", epoch, part); }

void ProcessHost::lingering(const launch::Remnant& remnant) {
  ByteWriter libraries;
  if (!remnant.ended.empty()) opened_libraries().encode(libraries);
  nlohmann::json message = remnant;
  message.update({{"type", "lingering"},
                  {"libraries", std::vector(libraries.bytes().begin(), libraries.bytes().end())}});
  tell(message);
}

bool ProcessHost::park(std::uint32_t worker) { return park_worker(domain_, worker); }

bool ProcessHost::has_only_workers() { return runtime::has_only_workers(domain_); }

void ProcessHost::restored(std::uint64_t tasks) {
  if (has_keeper()) tell({{"type", "restored"}, {"tasks", tasks}});
}

void ProcessHost::restore_failed(const std::string& file, std::string_view error) {
  tell({{"type", "restore_failed"}, {"file", file}, {"error", error}});
}

void ProcessHost::restore_unreadable(const std::string& file, std::string_view error) {
  tell({{"type", "restore_failed"}, {"file", file}, {"error", error}, {"unreadable", true}});
}

void ProcessHost::value_lost(std::string_view error) {
  const std::string text = fmt::format("a value that was evicted to the disk cannot be read back: {}", error);
  if (!has_keeper()) leave(text);
  tell({{"type", "value_lost"}, {"error", text}});
}

void ProcessHost::beside_background(std::function<void()> work) {
  store_work_.start([this, work = std::move(work)] {
    work();
    domain_.signals.wake_agent();
  });
}

void ProcessHost::in_background(std::function<void()> work) {
  background_.start([this, work = std::move(work)] {
    work();
    domain_.signals.wake_agent();
  });
}

void ProcessHost::in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next{0};
  const std::size_t threads = std::min<std::size_t>(count, domain_.scheduler.workers());
  helpers_.run(threads, [&] {
    const CrashStack crash_stack;  // this and the next are for replays
    limit_openmp_threads();
    for (std::size_t index = next++; index < count; index = next++) work(index);
  });
}

}  // namespace troth::runtime
