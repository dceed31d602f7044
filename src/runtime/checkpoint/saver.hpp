// Writes one domain's part of one checkpoint. It runs beside the workers and the agent, on as many threads as
// the work and the idle cores call for.
#pragma once

#include "runtime/checkpoint/scanner.hpp"

namespace troth::runtime {

class Saver {
 public:
  // Requires: `epoch` has drained in every domain.
  Saver(Domain& domain, Host& host, Archive& archive, Epoch epoch)
      : domain_(domain), host_(host), archive_(archive), scan_(domain, archive, epoch) {}

  // Finds the cut. Returns false if a coroutine in it cannot be saved. It may write, and so throw.
  bool scan();
  // These follow the scan. The share is of the new bytes that will soon die, going by how many young ones
  // have.
  [[nodiscard]] std::uint64_t new_bytes() const;
  [[nodiscard]] double fleeting_share() const;
  // Writes what is new, and `manifest` with its files and tasks filled in. The host hears of each file as it
  // is finished. The part has no files if `cancelled` came true. Throws if the disk does.
  SavedPart write(Manifest manifest, const std::atomic<bool>& cancelled);
  // Since it was made, and summed over its threads.
  [[nodiscard]] Duration time_spent() const { return domain_.clock.now() - began_ + overlap_; }

 private:
  [[nodiscard]] std::size_t threads_for(std::size_t pieces) const;
  void on_threads(std::size_t threads, const std::function<void(std::size_t)>& work);
  void clear_marks();
  void make_room(std::size_t threads);
  void scan_shared_values();
  void list_new_files();
  void save_spill(ThreadContext& context, Spill& spill);
  void note_young_files();
  void retire_sparse_files();
  void forget_dropped_files(ThreadContext& context) const;

  Domain& domain_;
  Host& host_;
  Archive& archive_;
  Scan scan_;
  const Instant began_ = domain_.clock.now();
  Duration overlap_{};
  std::deque<Scanner> scanners_;  // they own what these two point to
  std::vector<NewFile*> new_files_;
  std::vector<const Spill*> new_spills_;
  std::uint64_t memory_bytes_ = 0;
  std::map<std::uint32_t, std::uint64_t> live_bytes_;  // by file
};

}  // namespace troth::runtime
