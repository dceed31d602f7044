#include "runtime/checkpoint/replays.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

namespace troth::runtime {
namespace {

constexpr std::chrono::microseconds replay_nap{500};

// What it took and was not given, it made.
bool has_mostly_made(const History& history) {
  std::uint64_t given = history.store != nullptr ? history.store->block_bytes : 0;
  for (const Spill* const spill : history.spills()) given += spill->bytes;
  return history.taken_bytes > 2 * given;
}

}  // namespace

// Serves one replay.
class Replays::HistoryResolver final : public Resolver {
 public:
  HistoryResolver(ThreadContext& context, Replays& replays, const History& history)
      : context_(context), replays_(replays) {
    for (Block* const block : history.blocks()) in_memory_.emplace(context.name_of(*block), block);
    if (history.taken_bytes >= Budget::notable_bytes)
      await_room(std::min<std::size_t>(history.taken_bytes, context.domain().budget.limit()));
  }
  ~HistoryResolver() override {
    if (reserved_bytes_ == 0) return;
    context_.trim();
    replays_.reserved_bytes_.fetch_sub(reserved_bytes_);
  }
  HistoryResolver(const HistoryResolver&) = delete;
  HistoryResolver& operator=(const HistoryResolver&) = delete;

  Cell& cell(const Address& address) override { return replays_.cells_.resolve(context_, address); }
  Block& block(const BlockName& name) override {
    if (const auto found = in_memory_.find(name); found != in_memory_.end())
      return *ThreadContext::retain(*found->second);
    return replays_.blocks_.find(context_, name);
  }
  void make_room(std::size_t bytes) override { replays_.blocks_.sweep(context_, bytes); }
  void uncache(Block& block) override { replays_.blocks_.uncache(context_, block); }

 private:
  // What coroutines held one after the other in the first run may not fit together. A replay waits only
  // before it starts, since later it may hold a lock of the program's that another wants.
  void await_room(std::size_t bytes) {
    const Domain& domain = context_.domain();
    std::atomic<std::size_t>& all = replays_.reserved_bytes_;
    while (reserved_bytes_ != bytes && !domain.has_failed()) {
      std::size_t others = all.load();
      if (others != 0 && domain.budget.used() + others + bytes > domain.budget.tight()) {
        domain.clock.sleep(replay_nap);
      } else if (all.compare_exchange_strong(others, others + bytes)) {
        reserved_bytes_ = bytes;
      }
    }
  }

  ThreadContext& context_;
  Replays& replays_;
  boost::unordered_flat_map<BlockName, Block*> in_memory_;
  std::size_t reserved_bytes_ = 0;
};

void Replays::replay(Worker& worker, Suspended& coroutine) {
  HistoryResolver resolver(worker, *this, coroutine.coroutine->history);
  std::tie(coroutine.task, coroutine.outcome) =
      worker.replay(coroutine.spec, *coroutine.result, *coroutine.coroutine, resolver);
  coroutine.task->saved = coroutine.saved;
}

void Replays::run_on(Worker& worker) {
  for (Suspended& coroutine : suspended_.items()) {
    if (coroutine.worker != worker.thread_number() || coroutine.goes_first != is_first_wave_) continue;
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

// A buffer that one coroutine made and another was given is there twice, unless the first is replayed first.
// That takes longer, so it is only for those that may need the room.
void Replays::choose_first_wave(const Budget& budget) {
  std::uint64_t taken_bytes = 0;
  for (const Suspended& each : suspended_.items()) taken_bytes += each.coroutine->history.taken_bytes;
  if (taken_bytes < budget.limit() / 4) return;
  for (Suspended& each : suspended_.items()) each.goes_first = has_mostly_made(each.coroutine->history);
}

void Replays::run_wave(ThreadContext& context, bool is_first) {
  Domain& domain = context.domain();
  const auto [nodes, workers_each] = domain.attempt.topology.shape(domain.index);
  std::vector<std::uint32_t> turns(nodes);
  std::set<std::uint32_t> workers;
  for (Suspended& coroutine : suspended_.items()) {
    if (coroutine.goes_first != is_first) continue;
    const std::uint32_t node = coroutine.node % nodes;
    coroutine.worker = node * workers_each + turns[node]++ % workers_each;
    workers.insert(coroutine.worker);
  }
  is_first_wave_ = is_first;
  busy_workers_.store(static_cast<std::uint32_t>(workers.size()));
  for (const std::uint32_t worker : workers) send_to(context, worker);
  while (busy_workers_.load() != 0 && !domain.has_failed()) domain.clock.sleep(replay_nap);
}

std::span<const Replays::Suspended> Replays::run(ThreadContext& context,
                                                 const std::vector<std::string>& manifests) {
  Domain& domain = context.domain();
  choose_first_wave(domain.budget);
  if (std::ranges::any_of(suspended_.items(), &Suspended::goes_first)) {
    run_wave(context, true);
    if (domain.has_failed()) return {};
    blocks_.prefer_made();
  }
  run_wave(context, false);
  if (domain.has_failed()) return {};
  if (damaged_.load())
    throw DamagedFile(damage_.file[0] != 0 ? damage_.file.data() : manifests.at(damage_.part),
                      damage_.why.data(), damage_.unreadable);
  return suspended_.items();
}

void Replays::destroy(ThreadContext& context) {
  blocks_.clear(context);
  suspended_.free(context);
  context.deallocate(this, sizeof *this);
}

}  // namespace troth::runtime
