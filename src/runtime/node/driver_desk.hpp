// Serves a job's driver, on a thread of domain 0's own, so that no call or get waits for a worker. See
// launch/driver.hpp.
#pragma once

#include <list>

#include "launch/launch.hpp"
#include "runtime/driver/remotes.hpp"
#include "runtime/node/threads.hpp"

namespace troth::runtime {

class DriverDesk {
 public:
  using Tell = std::function<void(const nlohmann::json&)>;

  // Requires: no checkpoint has begun.
  DriverDesk(const launch::Launch& launch, Domain& domain, Threads& threads, Tell tell);
  ~DriverDesk();
  DriverDesk(const DriverDesk&) = delete;
  DriverDesk& operator=(const DriverDesk&) = delete;

  // The keeper's "cleared" or "synced".
  void obey(const nlohmann::json& order);

 private:
  struct Get {
    std::uint64_t ticket = 0;
    Cell* cell = nullptr;
    Instant since{};
    Parcel* value = nullptr;      // pinned, once it has come
    std::uint64_t clearance = 0;  // the serial that it then waits for
    std::optional<RoomRequest> room{};
  };
  struct Line;

  [[nodiscard]] bool has_keeper() const { return launch_.control_fd >= 0; }
  void run();
  // Returns -1 if it is to stop.
  int await_line();
  void serve(Line& line);
  // Each returns whether it did anything.
  bool take_frames(Line& line);
  bool answer_gets(Line& line);
  void apply(Line& line, Housekeeper& housekeeper);
  Parcel* allocate(Line& line, const detail::ParcelShape& shape, std::span<const std::uint64_t> sizes);
  void bring(Line& line, Get& get);
  [[nodiscard]] bool is_ahead_of_workers();
  void rest(int socket, short events, Duration longest) const;

  const launch::Launch& launch_;
  Domain& domain_;
  Threads& threads_;
  const Tell tell_;
  std::optional<Remotes> remotes_;
  int listener_ = -1;
  int bell_ = -1;
  std::int64_t recent_calls_ = 0;  // since few tasks were unfinished
  std::uint64_t asked_ = 0;        // the last serial of a "clear"
  std::atomic<std::uint64_t> cleared_{0};
  std::atomic<Epoch> synced_{0};
  std::atomic<bool> stops_{false};
  std::thread thread_;
};

}  // namespace troth::runtime
