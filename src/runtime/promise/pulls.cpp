#include "runtime/promise/pulls.hpp"

#include "base/plant.hpp"
#include "runtime/promise/cold_window.hpp"
#include "runtime/promise/copy_cache.hpp"
#include "runtime/promise/publisher.hpp"

namespace troth::runtime {
namespace {

// Where a value may be relayed, it comes in pieces of this size.
constexpr std::uint64_t relayed_piece_bytes = std::uint64_t{256} << 10;
// Its source walks all the value's buffers for each piece, so a piece has at least this much for each.
constexpr std::uint64_t piece_bytes_each_buffer = 32;
constexpr std::size_t most_in_flight = 16;
constexpr std::chrono::seconds longest_courtesy{1};

// Its promise cannot be set meanwhile, so those who wait for it stay.
bool is_wanted_now(const Domain& domain, const Pulls::Landing& landing) {
  if (domain.scheduler.ready_tasks() >= domain.scheduler.workers()) return false;
  if (landing.task != nullptr) return landing.task->input_count == 0;
  const Cell& cell = *landing.cell;
  for (const Waiter* waiter = Cell::waiters_in(cell.state.load()); waiter != nullptr; waiter = waiter->next) {
    if (waiter->task->missing.load() == 1) return true;
  }
  return domain.windows[WindowId::at_home(cell.locator)][Field::waiting].load() != 0;
}

// One that nobody can use yet leaves room for two of its size that somebody can. It keeps checkpoints and
// credit waiting, so after a while it needs only to stay under the producers' ceiling.
bool has_room(const Domain& domain, const Pulls::Landing& landing) {
  const Budget& budget = domain.budget;
  const std::size_t taken = budget.firm() + budget.reserved();
  if (landing.bytes < Budget::notable_bytes ||
      (taken + landing.bytes <= budget.copy_ceiling() && taken + 3 * landing.bytes <= budget.limit()))
    return true;
  if (taken + landing.bytes <= budget.tight() && domain.clock.now() >= landing.came_at + longest_courtesy)
    return true;
  return taken + landing.bytes <= budget.limit() &&
         (taken <= budget.limit() / 8 || is_wanted_now(domain, landing));
}

}  // namespace

void Pulls::borrow(Dataflow& flow, const Message& message, Parcel& parcel, Landing landing, Done done) {
  const auto lent_at = std::bit_cast<Locator>(message.words[0]);
  const Source source{message.from, WindowId::at_home(lent_at), lent_at.generation};
  SharedBuffers shared(flow);
  landing.bytes = bulk_bytes(parcel) - shared.presence(parcel).known_bytes;
  landing.came_at = flow.domain().clock.now();
  Pull pull{.source = source,
            .parcel = &parcel,
            .priority = landing.priority,
            .names = shared.take_names(parcel),
            .done = [source, lent_at, done = std::move(done)](Dataflow& lander) {
              rma::Chain chain;
              chain.notify({tag_of(Topic::taken), {std::bit_cast<std::uint64_t>(lent_at)}});
              lander.outlet().post(source.peer, chain, {.priority = rma::control_priority});
              done(lander);
            }};
  Domain& domain = flow.domain();
  std::unique_lock hold(lock_);
  if (has_room(domain, landing)) return begin(flow, hold, std::move(pull));
  landing.number = ++last_id_;
  deferred_.emplace(landing.priority, Deferred{landing, std::move(pull)});
  domain.uplink.deferred_in.at(landing.epoch % 2).fetch_add(1);
}

bool Pulls::start_deferred(Dataflow& flow, const std::function<bool(const Landing&)>& picks) {
  std::unique_lock hold(lock_);
  const auto found =
      std::ranges::find_if(deferred_, [&](const auto& entry) { return picks(entry.second.landing); });
  if (found == deferred_.end()) return false;
  Deferred chosen = std::move(deferred_.extract(found).mapped());
  flow.domain().budget.note_advance();
  begin(flow, hold, std::move(chosen.pull));
  flow.domain().uplink.deferred_in.at(chosen.landing.epoch % 2).fetch_sub(1);
  Publisher(flow).catch_up();
  return true;
}

void Pulls::resume(Dataflow& flow) {
  const Domain& domain = flow.domain();
  while (domain.uplink.deferred() != 0 &&
         start_deferred(flow, [&](const Landing& landing) { return has_room(domain, landing); })) {
  }
}

void Pulls::each_deferred(const std::function<void(const Landing&)>& visit) {
  const std::lock_guard hold(lock_);
  for (const auto& [priority, each] : deferred_) visit(each.landing);
}

void Pulls::force(Dataflow& flow, std::uint32_t number) {
  start_deferred(flow, [&](const Landing& landing) { return landing.number == number; });
}

void Pulls::bind_shared(ThreadContext& context, std::uint32_t id, Pull& pull) {
  SharedBuffers(context).bind_known(*pull.parcel, pull.names);
  for (const auto& [index, is_shared, name] : pull.names) {
    Slice& slice = pull.parcel->buffers()[index];
    const auto coming = arriving_.find(name);
    if (slice.owner != nullptr || coming == arriving_.end() || coming->second.slice.size != slice.size)
      continue;
    slice = coming->second.slice;
    ThreadContext::retain(*slice.owner);
    pulls_.at(coming->second.pull).awaiters.push_back(id);
    ++pull.awaited;
  }
}

void Pulls::start(Dataflow& flow, const Source& source, Parcel& parcel, Cell& proxy, std::int64_t priority,
                  Done done) {
  std::unique_lock hold(lock_);
  begin(flow, hold,
        {.source = source,
         .parcel = &parcel,
         .proxy = &proxy,
         .priority = priority,
         .names = SharedBuffers(flow).take_names(parcel),
         .done = std::move(done)});
}

void Pulls::begin(Dataflow& flow, std::unique_lock<SpinLock>& hold, Pull fresh) {
  Parcel& parcel = *fresh.parcel;
  const std::size_t size = bulk_bytes(parcel);
  if (size == 0) throw Malformed("a peer offers a bulk of nothing");
  const bool may_be_relayed = fresh.proxy != nullptr && Directory(flow).overlay().has_relays();
  count_.fetch_add(1, std::memory_order_relaxed);
  const std::uint32_t id = ++last_id_;
  Pull& pull = pulls_[id] = std::move(fresh);
  pull.size = size;
  pull.piece_bytes =
      may_be_relayed ? std::max(relayed_piece_bytes, piece_bytes_each_buffer * parcel.buffer_count) : size;
  bind_shared(flow, id, pull);
  CopyCache(flow).make_room(unbound_bytes(parcel));
  NamedBuffers missing;
  for (const NamedBuffer& named : pull.names) {
    if (parcel.buffers()[named.index].owner == nullptr) missing.push_back(named);
  }
  flow.profile().note_arrival(parcel, unbound_bytes(parcel));
  pull.runs = bind_unbound(flow, parcel, missing);
  for (const auto& [index, is_shared, name] : missing)
    arriving_.emplace(name, Arriving{id, parcel.buffers()[index]});
  pull.landed = pull.requested = pull.runs.empty() ? size : pull.runs.front().offset;
  request(flow, id, pull);
  if (may_be_relayed) feed(flow, pull);
  settle(flow, hold, id);
}

void Pulls::request(ThreadContext& context, std::uint32_t id, Pull& pull) {
  const Source& source = pull.source;
  while (pull.requested < pull.size && pull.in_flight.size() < most_in_flight) {
    const BulkRun& run = pull.runs[pull.next_run];
    const std::uint64_t size =
        std::min<std::uint64_t>(pull.piece_bytes, run.offset + run.size - pull.requested);
    rma::Chain chain;
    if (pull.requested + size > source.available) {
      if (std::exchange(pull.following, true)) return;
      if (source.window.table == WindowId::homes) return recall(context, *pull.proxy, id, pull.priority);
      // Progress between the look and the enlisting is missed, but the next is not, and the last closes the
      // list.
      const RemoteReader me{pull.priority, id, context.domain().index};
      const rma::Result progress = chain.get(source.window[Field::progress]);
      const auto too_little = chain.skip_if(progress < pull.requested + size);
      chain.answer({tag_of(Topic::progress, id), {progress}});
      chain.resume(too_little);
      chain.end_if(chain.enlist(source.window[Field::followers], me.bytes()) != rma::closed_list);
      chain.answer({tag_of(Topic::progress, id), {UINT64_MAX}});
      return context.outlet().post(source.peer, chain, {.priority = rma::control_priority});
    }
    // If the weights ever balanced by coincidence, this makes it an error rather than another promise's
    // bytes.
    if (source.generation) chain.get(source.window[Field::attaches], source.generation);
    chain.fetch(chain.get(source.window[Field::bulk]), {tag_of(Topic::pulled, id), {pull.requested, size}},
                {.offset = source.offset + pull.requested, .size = size},
                {run.into + (pull.requested - run.offset), size});
    context.outlet().post(source.peer, chain, {.priority = pull.priority});
    pull.in_flight.insert(pull.requested);
    pull.requested += size;
    if (pull.requested < run.offset + run.size) continue;
    pull.requested = ++pull.next_run < pull.runs.size() ? pull.runs[pull.next_run].offset : pull.size;
  }
}

void Pulls::feed(ThreadContext& context, const Cell& proxy) {
  if (!any()) return;
  const std::lock_guard hold(lock_);
  for (auto& [id, pull] : pulls_) {
    if (pull.proxy == &proxy && !pull.feeds) feed(context, pull);
  }
}

void Pulls::feed(ThreadContext& context, Pull& pull) {
  // Otherwise the relay publishes the value when it is set. A small bulk would be pushed, landed or not.
  const bool is_piecemeal = pull.size > pushed_bulk_bytes && pull.awaited == 0 && pull.landed != pull.size;
  if (!is_piecemeal || !relays_.enter(*pull.proxy)) return;
  if (planted<"listed-before-arrival">) (void)SharedBuffers(context).give_names(*pull.parcel, false);
  pull.feeds = Publisher(context).publish_at_relay(*pull.proxy, *pull.parcel, pull.names, pull.landed);
  if (!pull.feeds) relays_.leave(*pull.proxy);
}

void Pulls::report_progress(ThreadContext& context, const Pull& pull) {
  const Domain& domain = context.domain();
  const Window window = domain.windows[WindowId::at_relay(pull.proxy->address, domain.index)];
  const bool whole = pull.landed == pull.size;
  const std::uint64_t progress = whole ? UINT64_MAX : pull.landed;
  window[Field::progress].store(progress);
  take_readers(context, window[Field::followers].exchange(whole ? rma::closed_list : 0),
               [&](const RemoteReader& follower) {
                 rma::Chain chain;
                 chain.notify({tag_of(Topic::progress, follower.subject), {progress}});
                 context.outlet().post(follower.domain, chain, {.priority = rma::control_priority});
               });
}

void Pulls::on_message(Dataflow& flow, const Message& message) {
  std::unique_lock hold(lock_);
  const auto found = pulls_.find(static_cast<std::uint32_t>(message.subject));
  if (found == pulls_.end()) throw Malformed("bytes came that nobody asked for");
  Pull& pull = found->second;
  if (message.topic == Topic::progress) {
    pull.source.available = message.words[0];
    pull.following = false;
    return request(flow, found->first, pull);
  }
  if (message.in.rest().size() != message.words[1]) throw Malformed("a value is cut short");
  pull.in_flight.erase(message.words[0]);
  pull.landed = pull.in_flight.empty() ? pull.requested : *pull.in_flight.begin();
  if (pull.feeds) report_progress(flow, pull);
  request(flow, found->first, pull);
  settle(flow, hold, found->first);
}

void Pulls::settle(Dataflow& flow, std::unique_lock<SpinLock>& hold, std::uint32_t id) {
  const auto is_whole = [](const Pull& pull) { return pull.landed == pull.size && pull.awaited == 0; };
  std::vector<Pull> ended;
  for (std::vector whole(is_whole(pulls_.at(id)) ? 1 : 0, id); !whole.empty();) {
    const std::uint32_t next = whole.back();
    whole.pop_back();
    const Pull& pull = ended.emplace_back(std::move(pulls_.extract(next).mapped()));
    separate_small_parts(flow, *pull.parcel);
    SharedBuffers(flow).list(*pull.parcel, pull.names);
    for (const NamedBuffer& named : pull.names) {
      if (const auto own = arriving_.find(named.name); own != arriving_.end() && own->second.pull == next)
        arriving_.erase(own);
    }
    for (const std::uint32_t awaiter : pull.awaiters) {
      Pull& later = pulls_.at(awaiter);
      --later.awaited;
      if (is_whole(later)) whole.push_back(awaiter);
    }
  }
  count_.fetch_sub(ended.size(), std::memory_order_relaxed);
  hold.unlock();
  for (const Pull& pull : ended) {
    if (pull.feeds) relays_.leave(*pull.proxy);
    pull.done(flow);
  }
}

}  // namespace troth::runtime
