// Has a domain's workers replay its saved coroutines. A frame holds addresses of its process's heap and of
// its thread's variables, so each is replayed on the node that it was saved on, by a worker that will resume
// it.
//
// It lies in the domain's heap, with all that a replay may ask for.
#pragma once

#include "runtime/checkpoint/disk_blocks.hpp"
#include "runtime/promise/restored_cells.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

class Replays final : private Errand {
 public:
  struct Suspended {
    TaskSpec spec;
    Cell* result;
    Coroutine* coroutine;
    SavedAt saved;
    std::uint32_t node;
    std::uint32_t part;        // of the checkpoint
    std::uint32_t worker = 0;  // these four are run()'s
    bool goes_first = false;
    Task* task = nullptr;
    Replayed outcome = Replayed::same;
  };

  explicit Replays(RestoredCells& cells) : cells_(cells) {}

  DiskBlocks& blocks() { return blocks_; }
  // One thread at a time.
  void add(ThreadContext& context, const Suspended& coroutine) { *suspended_.extend(context) = coroutine; }

  // Returns the coroutines once all have been replayed, or none if the job has failed. A DamagedFile that no
  // file is known for names the manifest of the coroutine's part.
  std::span<const Suspended> run(ThreadContext& context, const std::vector<std::string>& manifests);
  // Requires: run() has returned, and the job has not failed.
  void destroy(ThreadContext& context);

 private:
  class HistoryResolver;
  struct Damage {
    std::uint32_t part = 0;
    bool unreadable = false;
    std::array<char, 256> file{};
    std::array<char, 1024> why{};
  };

  void choose_first_wave(const Budget& budget);
  // Returns when those have been replayed, or the job has failed.
  void run_wave(ThreadContext& context, bool is_first);
  void run_on(Worker& worker) override;
  void replay(Worker& worker, Suspended& coroutine);

  RestoredCells& cells_;
  DiskBlocks blocks_;
  SharedVector<Suspended> suspended_;
  bool is_first_wave_ = false;
  std::atomic<std::uint32_t> busy_workers_{0};
  std::atomic<std::size_t> reserved_bytes_{0};  // for the replays under way
  std::atomic<bool> damaged_{false};
  Damage damage_;  // written by whoever raised that
};

}  // namespace troth::runtime
