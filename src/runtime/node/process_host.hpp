// The surroundings of an agent in a real process: a keeper on the other end of a socket, or a terminal.
#pragma once

#include <mutex>
#include <thread>

#include "launch/launch.hpp"
#include "runtime/guest/changed_libraries.hpp"
#include "runtime/guest/library_census.hpp"
#include "runtime/inspect/inspector.hpp"
#include "runtime/inspect/task_watch.hpp"
#include "runtime/node/background_work.hpp"
#include "runtime/node/direct_mail.hpp"
#include "runtime/node/helper_threads.hpp"
#include "runtime/node/lateness_probe.hpp"
#include "runtime/node/result_files.hpp"
#include "runtime/node/segment_file.hpp"
#include "runtime/node/threads.hpp"
#include "runtime/store/local_disk.hpp"

namespace troth::runtime {

class DriverDesk;

class ProcessHost final : public Host {
 public:
  // Without a keeper, `launch.control_fd` is negative and `libraries` is null.
  ProcessHost(const launch::Launch& launch, Domain& domain, LibraryCensus* libraries);
  ~ProcessHost() override;
  ProcessHost(const ProcessHost&) = delete;
  ProcessHost& operator=(const ProcessHost&) = delete;

  // Starts the thread that talks to the keeper, and that ends the process if one of the other nodes dies.
  void watch(Threads& threads, const std::vector<pid_t>& nodes, const std::string& identity);
  // Once the job has ended. They use the housekeeper, so this comes before that is destroyed.
  void await_own_threads();

  void expect_result(std::uint64_t bytes) override;
  void begin_result(const report& result) override;
  void append_to_result(const report& result, std::size_t file, Bytes piece) override;
  std::uint64_t append_to_segment(Bytes bytes) override;
  std::optional<Segment> close_segment() override;
  [[nodiscard]] bool takes_segments() const override { return !launch_.segment_line.empty(); }
  void finished(const report& result, const Totals& totals) override;
  void failed(std::string_view cause) override;
  void unreachable(DomainIndex peer) override { tell({{"type", "unreachable"}, {"domain", peer}}); }
  void diverged(std::string_view evidence) override { tell({{"type", "diverged"}, {"error", evidence}}); }
  void offer_groups(const std::vector<GroupRequest>& requests) override {
    tell({{"type", "groups"}, {"requests", requests}});
  }
  void groups_failed(std::string_view why) override { tell({{"type", "groups_failed"}, {"error", why}}); }
  void post(const std::vector<launch::MailRequest>& requests) override;
  void cannot_emit(std::string_view why) override;
  void saved_file(Epoch epoch, const std::string& name, std::uint64_t bytes) override {
    tell({{"type", "checkpoint_file"}, {"epoch", epoch}, {"file", name}, {"bytes", bytes}});
  }
  void saved(Epoch epoch, const SavedPart& part) override;
  void salvaged(Epoch epoch, const SavedPart& part) override;
  void lingering(const launch::Remnant& remnant) override;
  bool park(std::uint32_t worker) override;
  bool has_only_workers() override;
  void save_failed(Epoch epoch, std::string_view error) override;
  void restored(std::uint64_t tasks) override;
  void restore_failed(const std::string& file, std::string_view error) override;
  void restore_unreadable(const std::string& file, std::string_view error) override;
  OpenedLibraries opened_libraries() override {
    stop_if_input_was_misused();
    return libraries_ != nullptr ? libraries_->take() : OpenedLibraries{};
  }
  void inherit_libraries(const OpenedLibraries& earlier) override {
    if (libraries_ != nullptr) libraries_->inherit(earlier);
    if (const std::string error = error_if_changed(earlier); !error.empty()) domain_.fail(error);
  }
  launch::Moments moments(Duration span) override { return inspector_.sampler().moments(span); }
  Lateness take_lateness(Duration time) override { return lateness_.take(time); }
  void value_lost(std::string_view error) override;
  void beside_background(std::function<void()> work) override;
  void in_background(std::function<void()> work) override;
  void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) override;

 private:
  [[nodiscard]] bool has_keeper() const { return launch_.control_fd >= 0; }
  void tell(const nlohmann::json& message);
  void listen(const std::vector<pid_t>& nodes, int serving_thread);
  void obey(const nlohmann::json& order);
  void tell_part(const char* type, Epoch epoch, const SavedPart& part);
  void tell_progress();
  // No checkpoint or result is made without this domain's libraries, so none follows a call that stops there.
  void stop_if_input_was_misused();
  [[noreturn]] void leave(std::string_view complaint);
  // A failure is this machine's and not the job's, so the attempt then ends as if the node were lost.
  void write_result(const std::function<void()>& step);
  void tell_done(const report& result, const Totals& totals);

  const launch::Launch& launch_;
  Domain& domain_;
  LibraryCensus* libraries_;
  Threads* threads_ = nullptr;
  Inspector inspector_;                                                        // the listener's
  TaskWatch task_watch_{domain_, launch_.domains.at(launch_.domain).machine};  // likewise
  ResultFiles files_;                                                          // the background's
  SegmentFile segment_{launch_};                                               // likewise
  DirectMail direct_mail_;
  std::mutex telling_;
  std::unique_ptr<DriverDesk> desk_;
  HelperThreads helpers_;  // the background's
  BackgroundWork background_;
  BackgroundWork store_work_;
  LatenessProbe lateness_;
  std::thread listener_;
  int ending_ = -1;              // wakes the listener
  bool refused_result_ = false;  // the background's
  std::atomic<bool> ended_{false};
  std::atomic<bool> reported_failure_{false};
};

}  // namespace troth::runtime
