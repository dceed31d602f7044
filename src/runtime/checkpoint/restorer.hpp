// Starts an attempt from a checkpoint. Each domain loads its parts and replays their coroutines. Then domain
// 0 leads five waves: `spaces` learns who holds which promises and logical machines, `claim` tells everyone,
// `claimed` has them send each home the weight of their handles and repeats until those have landed, `settle`
// makes private the values that nobody has claimed, and only then does `begin` let anything run or be freed.
#pragma once

#include "runtime/checkpoint/loader.hpp"
#include "runtime/job/conductor.hpp"
#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"
#include "runtime/promise/claims.hpp"
#include "runtime/promise/messenger.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

class Restorer {
 public:
  Restorer(Worker& context, Host& host, Messenger& messenger, Claims& claims, Waves& waves, Archive& archive,
           Conductor& conductor)
      : domain_(context.domain()),
        context_(context),
        host_(host),
        messenger_(messenger),
        claims_(claims),
        waves_(waves),
        archive_(archive),
        conductor_(conductor),
        loader_(domain_, host_, archive) {}

  // `then` runs in domain 0 when the job is under way.
  void start(std::vector<PartToLoad> parts, std::function<void()> then);
  void tend();
  [[nodiscard]] bool done() const { return !restoring_; }

 private:
  enum class Stage : std::uint8_t { loading, loaded, reported };

  void load(const std::vector<PartToLoad>& parts);
  std::optional<Answer> when_loaded();
  void learn(const Words& table);
  void wait_for_claims(bool first, std::optional<std::uint64_t> balanced_at);
  void begin_everywhere();
  void begin();
  void list_entries(std::span<Task* const> tasks);
  void submit(Task& task);

  Domain& domain_;
  Worker& context_;
  Host& host_;
  Messenger& messenger_;
  Claims& claims_;
  Waves& waves_;
  Archive& archive_;
  Conductor& conductor_;
  std::function<void()> then_;
  bool restoring_ = false;
  Loader loader_;
  std::atomic<Stage> stage_{Stage::loading};
  std::optional<DamagedFile> damage_;
  std::uint64_t restored_tasks_ = 0;
};

}  // namespace troth::runtime
