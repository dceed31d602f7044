// Serves a job's driver, on a thread of domain 0's own, so that no call or get waits for a worker. See
// launch/driver.hpp.
//
// Invariant: a value leaves a cluster only once all domains' libraries have been compared since it came.
// Their programs were checked as they were sealed; see keeper/node/sealed_program.hpp.
#pragma once

#include <list>

#include "launch/launch.hpp"
#include "runtime/driver/call_credit.hpp"
#include "runtime/driver/remotes.hpp"
#include "runtime/node/threads.hpp"

namespace troth::runtime {

class DriverDesk {
 public:
  // Requires: no checkpoint has begun.
  DriverDesk(const launch::Launch& launch, Domain& domain, Threads& threads);
  ~DriverDesk();
  DriverDesk(const DriverDesk&) = delete;
  DriverDesk& operator=(const DriverDesk&) = delete;

  void note_synced(Epoch epoch);
  // Returns once its thread has ended.
  void stop();

 private:
  struct Get {
    std::uint64_t ticket = 0;
    Cell* cell = nullptr;
    Parcel* value = nullptr;      // pinned, once it has come
    std::uint64_t clearance = 0;  // the wave that it then waits for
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
  // Returns whether only the setting of its promise is lacking.
  bool bring(Line& line, Get& get);
  void begin_wave(const std::vector<Address>& results = {});
  // Returns when it next needs to be called.
  Instant give_credit(Line& line, Instant now);
  void rest(int socket, short events, Duration longest) const;

  const launch::Launch& launch_;
  Domain& domain_;
  Threads& threads_;
  std::optional<Remotes> remotes_;
  int listener_ = -1;
  int bell_ = -1;
  int drivers_exit_ = -1;  // without a keeper, since its children may have its end of the line
  CallCredit credit_;
  std::uint64_t census_ = 0;  // the wave that is one, or 0
  std::uint64_t asked_ = 0;   // this and the next count waves
  std::atomic<std::uint64_t> cleared_{0};
  DriverCensus found_;  // by the last, once that is cleared
  std::atomic<Epoch> synced_{0};
  std::atomic<bool> stops_{false};
  std::thread thread_;
};

}  // namespace troth::runtime
