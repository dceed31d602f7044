// What an agent needs from the world around it, apart from the clock and the network. A real process talks to
// its keeper and its disk; the simulator supplies its own.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "runtime/promise/bytes.hpp"
#include "runtime/promise/cell.hpp"
#include "runtime/promise/service.hpp"
#include "runtime/promise/topology.hpp"
#include "troth/job.hpp"

namespace troth::runtime {

// Exceptions that no task caught, in a job that succeeded all the same.
struct UnreadErrors {
  std::uint64_t count = 0;
  std::vector<std::string> first;
};

struct Totals {
  std::uint64_t tasks = 0;
  std::uint64_t restored_tasks = 0;
  std::uint64_t leaked_promises = 0;
  std::uint64_t network_bytes = 0;
  std::uint64_t network_packets = 0;
  std::uint64_t peak_heap_bytes = 0;
  std::uint64_t stolen_tasks = 0;
  Duration work{};  // in tasks, during this attempt
  Duration path{};  // the longest chain of it that led to the result
  Burden burden;
  Duration network{};  // of workers: moving data between tasks, or idle while it was on its way to them
  Duration run{};      // from when this attempt could run tasks
  UnreadErrors unread_errors;
};

// The folder of a job's checkpoint files. append() and read() may throw std::exception.
class Disk {
 public:
  virtual ~Disk() = default;
  virtual void append(const std::string& name, Bytes bytes) = 0;
  // The bytes last as long as the pointer.
  virtual std::shared_ptr<const Bytes> read(const std::string& name) = 0;
  virtual void remove(const std::string& name) = 0;
};

class Host {
 public:
  virtual ~Host() = default;

  // The job's end. `finished` is called in domain 0 only.
  virtual void finished(const report& result, const Totals& totals) = 0;
  virtual void failed(std::string_view error) = 0;
  virtual void unreachable(DomainIndex peer) = 0;

  virtual void saved(Epoch epoch, const std::string& manifest, const std::vector<std::string>& files) = 0;
  virtual void save_failed(Epoch epoch, std::string_view error) = 0;
  // The answer to Agent::salvage(). The manifest is the last file, and there are none if it failed.
  virtual void salvaged(Epoch epoch, const std::vector<std::string>& files) = 0;
  // In domain 0, once every domain has resumed from a checkpoint that had finished this many tasks.
  virtual void restored(std::uint64_t /*tasks*/) {}
  virtual void restore_failed(const std::string& file, std::string_view error) = 0;

  virtual Disk& disk() = 0;
  // Runs `work` off the agent's thread, and then wakes the agent. The agent starts one at a time.
  virtual void in_background(std::function<void()> work) = 0;
  // Calls `work` with every index below `count`, on as many threads as the domain has workers.
  virtual void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) = 0;
};

}  // namespace troth::runtime
