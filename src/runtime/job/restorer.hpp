// Starts an attempt from a checkpoint. Each domain loads its parts and replays their coroutines. Then domain
// 0 leads four waves: `spaces` learns who holds which promises and logical machines, `claim` tells everyone,
// `claimed` has them send each home the weight of their handles and repeats until those have landed, and only
// then does `begin` let anything run or be freed.
#pragma once

#include "runtime/job/archive.hpp"
#include "runtime/job/supervisor.hpp"

namespace troth::runtime {

class Restorer {
 public:
  Restorer(Parts& parts, Archive& archive, Supervisor& supervisor)
      : parts_(parts), archive_(archive), supervisor_(supervisor) {}

  // `then` runs in domain 0 when the job is under way.
  void start(std::vector<std::string> manifests, std::function<void()> then);
  // Rebuilds the domain's cells and tasks, once its files have been read.
  void tend();
  [[nodiscard]] bool done() const { return !restoring_; }

 private:
  struct Loaded {
    std::uint32_t record;
    Block* bytes;
  };
  struct File {
    DataFile description;
    std::vector<Loaded> records;
    std::string error;
  };

  void read(const std::vector<std::string>& manifests);
  void read_file(File& file);
  std::optional<Answer> when_loaded();
  void learn(const Words& table);
  void rebuild(Block& record, SavedAt saved);
  void wait_for_claims(bool first, std::optional<std::uint64_t> balanced_at);
  void begin();

  Parts& parts_;
  Archive& archive_;
  Supervisor& supervisor_;
  std::function<void()> then_;
  bool restoring_ = false;
  std::atomic<bool> reading_{false};
  bool rebuilt_ = false;
  bool broken_ = false;
  std::vector<Space> spaces_;
  std::vector<Address> wide_;
  std::vector<Holding> logical_machines_;
  std::vector<File> files_;
  std::vector<Cell*> values_;  // held until the weights are rebuilt
  std::vector<Task*> tasks_;
  std::uint64_t restored_tasks_ = 0;
};

}  // namespace troth::runtime
