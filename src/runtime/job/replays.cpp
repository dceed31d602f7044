#include "runtime/job/replays.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "runtime/promise/claims.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::microseconds nap{500};

class HistoryResolver final : public Resolver {
 public:
  HistoryResolver(ThreadContext& context, Replays& replays, const History& history)
      : context_(context), replays_(replays) {
    for (Block* const block : history.blocks()) in_memory_.emplace(context.name_of(*block), block);
  }

  Cell& cell(const Address& address) override { return replays_.cell(context_, address); }
  Block& block(const BlockName& name) override {
    const auto found = in_memory_.find(name);
    return found != in_memory_.end() ? *ThreadContext::retain(*found->second)
                                     : replays_.blocks().find(context_, name);
  }

 private:
  ThreadContext& context_;
  Replays& replays_;
  boost::unordered_flat_map<BlockName, Block*> in_memory_;
};

}  // namespace

Cell& Replays::cell(ThreadContext& context, const Address& address) const {
  const bool here = std::ranges::any_of(homes_.items(), [&](const Shards& own) { return own.has(address); });
  return resolve_saved(context, address, here);
}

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
  homes_.free(context);
  suspended_.free(context);
  context.deallocate(this, sizeof *this);
}

}  // namespace troth::runtime
