#include "runtime/job/replays.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

namespace troth::runtime {
namespace {

constexpr std::chrono::microseconds nap{500};
// Beyond this share of the budget, replays that allocate take turns.
constexpr std::size_t common_share = 8;

}  // namespace

// Serves one replay.
class Replays::HistoryResolver final : public Resolver {
 public:
  HistoryResolver(ThreadContext& context, Replays& replays, const History& history)
      : context_(context), replays_(replays) {
    for (Block* const block : history.blocks()) in_memory_.emplace(context.name_of(*block), block);
  }
  ~HistoryResolver() override {
    if (!has_turn_) return;
    context_.trim();
    replays_.turn_is_taken_.store(false);
  }
  HistoryResolver(const HistoryResolver&) = delete;
  HistoryResolver& operator=(const HistoryResolver&) = delete;

  Cell& cell(const Address& address) override { return replays_.cells_.resolve(context_, address); }
  Block& block(const BlockName& name) override {
    if (const auto found = in_memory_.find(name); found != in_memory_.end())
      return *ThreadContext::retain(*found->second);
    if (const std::size_t bytes = replays_.blocks_.rough_size(name); bytes >= Budget::notable_bytes)
      await_turn(bytes);
    return replays_.blocks_.find(context_, name);
  }
  void make_room(std::size_t bytes) override {
    await_turn(bytes);
    replays_.blocks_.sweep(context_, bytes);
  }

 private:
  // What coroutines held one after the other in the first run may not fit together. A turn lasts to the end
  // of the replay, since two that had each got halfway could wait for each other.
  void await_turn(std::size_t bytes) {
    const Domain& domain = context_.domain();
    const Budget& budget = domain.budget;
    while (!has_turn_ && !domain.has_failed() &&
           budget.used() + bytes * domain.scheduler.workers() > budget.limit() / common_share) {
      has_turn_ = !replays_.turn_is_taken_.exchange(true);
      if (!has_turn_) domain.clock.sleep(nap);
    }
  }

  ThreadContext& context_;
  Replays& replays_;
  boost::unordered_flat_map<BlockName, Block*> in_memory_;
  bool has_turn_ = false;
};

void Replays::replay(Worker& worker, Suspended& coroutine) {
  HistoryResolver resolver(worker, *this, coroutine.coroutine->history);
  std::tie(coroutine.task, coroutine.outcome) =
      worker.replay(coroutine.spec, *coroutine.result, *coroutine.coroutine, resolver);
  coroutine.task->saved = coroutine.saved;
}

void Replays::run_on(Worker& worker) {
  for (Suspended& coroutine : suspended_.items()) {
    if (coroutine.worker != worker.thread_number()) continue;
    if (damaged_.load() || worker.domain().has_failed()) break;
    try {
      blaming("", [&] { replay(worker, coroutine); });
    } catch (const DamagedFile& damage) {
      if (damaged_.exchange(true)) break;
      damage_.part = coroutine.part;
      damage_.unreadable = damage.unreadable();
      std::string_view(damage.file()).copy(damage_.file.data(), damage_.file.size() - 1);
      std::string_view(damage.what()).copy(damage_.why.data(), damage_.why.size() - 1);
    }
  }
  worker.trim();
  busy_workers_.fetch_sub(1);
}

std::span<const Replays::Suspended> Replays::run(ThreadContext& context,
                                                 const std::vector<std::string>& manifests) {
  Domain& domain = context.domain();
  const auto [nodes, workers_each] = domain.attempt.topology.shape(domain.index);
  std::vector<std::uint32_t> turns(nodes);
  std::set<std::uint32_t> workers;
  for (Suspended& coroutine : suspended_.items()) {
    const std::uint32_t node = coroutine.node % nodes;
    coroutine.worker = node * workers_each + turns[node]++ % workers_each;
    workers.insert(coroutine.worker);
  }
  busy_workers_.store(static_cast<std::uint32_t>(workers.size()));
  for (const std::uint32_t worker : workers) send_to(context, worker);
  while (busy_workers_.load() != 0) {
    if (domain.has_failed()) return {};
    domain.clock.sleep(nap);
  }
  if (damaged_.load())
    throw DamagedFile(damage_.file[0] != 0 ? damage_.file.data() : manifests.at(damage_.part),
                      damage_.why.data(), damage_.unreadable);
  return domain.has_failed() ? std::span<Suspended>() : suspended_.items();
}

void Replays::destroy(ThreadContext& context) {
  blocks_.clear(context);
  suspended_.free(context);
  context.deallocate(this, sizeof *this);
}

}  // namespace troth::runtime
