#include "runtime/promise/copy_cache.hpp"

namespace troth::runtime {
namespace {

// If a hot value's readers come and go, each release by a leaf would climb the whole tree.
constexpr std::chrono::milliseconds long_linger{250};
// A copy this small takes less memory than its proxy. It is never evicted, and never takes the lists' lock.
constexpr std::uint32_t tiny_bytes = 256;
constexpr std::size_t most_tiny_copies = 2048;
constexpr std::size_t budget_for_a_tiny_copy = std::size_t{64} << 10;

// Of the copies that are next to go, so many are searched for one that nobody is reading.
constexpr int longest_search = 32;

std::uint32_t bytes_of(const Link& link) { return link.cell->value_bytes.load(std::memory_order_relaxed); }

// Even a small copy is charged two pages, which bounds the size of the table.
std::size_t cache_charge(const Link& link) { return std::max<std::size_t>(8192, bytes_of(link)); }

// A copy that holds handles would keep their promises alive.
bool is_cacheable(const Cell& cell) { return cell.is_set() && cell.value->handle_count == 0; }

bool is_being_read(Cell& cell) {
  const std::lock_guard hold(cell.lock);
  return cell.value != nullptr && cell.value->references.load(std::memory_order_relaxed) > 1;
}

}  // namespace

void CopyCache::list(Link& link, LinkList& list, bool in_front) {
  link.listed = true;
  const std::lock_guard hold(links_.lists_lock);
  in_front ? list.push_front(link) : list.push_back(link);
}

void CopyCache::unlist(Link& link) {
  if (!std::exchange(link.listed, false)) return;
  if (link.state == Link::State::lingering) links_.lingering_count.fetch_sub(1);
  if (link.state == Link::State::cached) links_.cached_bytes.fetch_sub(cache_charge(link));
  const std::lock_guard hold(links_.lists_lock);
  link.unlink();
}

// Takes the link that `choose` picks from the lists off its list. The order of locks allows only a try.
template <class Choose>
LockedLink CopyCache::take(const Choose& choose) {
  for (;; sched_yield()) {
    std::unique_lock hold_lists(links_.lists_lock);
    Link* const link = choose();
    if (link == nullptr) return {};
    std::unique_lock hold(links_.shard_of(link->hash).lock, std::try_to_lock);
    if (!hold) continue;
    hold_lists.unlock();
    unlist(*link);
    return {link, std::move(hold)};
  }
}

void CopyCache::count_copy(Link& link, std::uint32_t bytes) {
  if (bytes != link.copy_bytes)
    domain_.budget.count_copies(std::int64_t{bytes} - std::exchange(link.copy_bytes, bytes));
}

void CopyCache::list_copy(Link& link) {
  if (link.listed || bytes_of(link) <= tiny_bytes || !link.cell->is_set()) return;
  count_copy(link, link.own_bytes());
  // The newest copies were fetched furthest ahead of their readers.
  list(link, links_.copies, link.evicted);
}

void CopyCache::note_copy(Cell& cell) {
  if (cell.value_bytes.load(std::memory_order_relaxed) > tiny_bytes)
    list_copy(*Directory(context_).lock(cell));
}

bool CopyCache::linger(Link& link) {
  unlist(link);
  const Cell& cell = *link.cell;
  // Most proxies never get a second handle: a spawner's for a result that it does not read, and a copy that
  // is read once. A cached copy remembers that it has released, so one that is read often lingers from then
  // on.
  const bool may_be_once =
      cell.is_set() ? is_cacheable(cell) && !link.has_released : cell.address.creator == domain_.space;
  if (links_.hurried.load() || (may_be_once && !link.wide)) return false;
  // A proxy with no copy is forgotten when it releases, so it cannot know whether it has done so before.
  const bool for_long = link.wide && (link.has_released || !cell.is_set());
  link.state = Link::State::lingering;
  link.lingers_until = domain_.clock.now() + (for_long ? long_linger : linger_time);
  links_.lingering_count.fetch_add(1);
  list(link, for_long ? links_.lingering_long : links_.lingering, false);
  return true;
}

Link* CopyCache::keep(Link& link) {
  if (!is_cacheable(*link.cell)) return &link;
  if (bytes_of(link) > tiny_bytes) {
    link.state = Link::State::cached;
    links_.cached_bytes.fetch_add(cache_charge(link));
    list(link, links_.cached, false);
    return nullptr;
  }
  Shard& shard = links_.shard_of(link.hash);
  link.state = Link::State::recent;
  shard.recent.push_back(link);
  const std::size_t most = std::min(most_tiny_copies, domain_.budget.limit() / budget_for_a_tiny_copy);
  if (shard.recent_count * links_.shards.size() < most) {
    ++shard.recent_count;
    return nullptr;
  }
  Link& oldest = shard.recent.front();
  oldest.unlink();
  return &oldest;
}

void CopyCache::revive(Link& link) {
  if (link.state == Link::State::recent) {
    link.unlink();
    --links_.shard_of(link.hash).recent_count;
  }
  unlist(link);
  link.state = Link::State::used;
  list_copy(link);
}

bool CopyCache::uncache_oldest() {
  if (links_.cached_bytes.load() == 0) return false;
  LockedLink link = take([&] { return links_.cached.empty() ? nullptr : &links_.cached.front(); });
  if (!link) return false;
  links_.cache_size.note_dropped(link->hash);
  Directory(context_).destroy(std::move(link));
  return true;
}

void CopyCache::evict(LockedLink link) {
  count_copy(*link, 0);
  Cell& cell = *link->cell;
  // The supervisor would fetch the job's result again and again, and never see it.
  if (cell.address == root_address) return;
  link->evicted = true;
  Parcel* copy = nullptr;
  {
    const std::lock_guard hold(cell.lock);
    copy = std::exchange(cell.value, nullptr);
    if (copy != nullptr) cell.state.store(0);
  }
  link.unlock();
  if (copy != nullptr) context_.release(*copy);
}

void CopyCache::tend(Instant now) {
  const Budget& budget = domain_.budget;
  const bool at_once = links_.hurried.load() || budget.is_short();
  for (LinkList* const list : {&links_.lingering, &links_.lingering_long}) {
    const auto due = [&] {
      return !list->empty() && (at_once || list->front().lingers_until <= now) ? &list->front() : nullptr;
    };
    while (links_.lingering_count.load() != 0) {
      LockedLink link = take(due);
      if (!link) break;
      Directory(context_).retire(std::move(link));
    }
  }
  while ((links_.cached_bytes.load() > links_.cache_size.bytes() || budget.is_short()) && uncache_oldest()) {
  }
  make_room(0);
}

bool CopyCache::has_room_for(std::size_t bytes) {
  while (!domain_.budget.has_room_for_copy(bytes)) {
    if (!uncache_oldest()) return false;
  }
  return true;
}

void CopyCache::make_room(std::size_t bytes) {
  LinkList& copies = links_.copies;
  const auto next_to_go = [&]() -> Link* {
    auto link = copies.rbegin();
    for (int step = 0; step < longest_search && link != copies.rend(); ++step, ++link) {
      if (!is_being_read(*link->cell)) return &*link;
    }
    // This frees nothing yet, but the budget learns that it is not to be had.
    return copies.empty() ? nullptr : &copies.back();
  };
  while (!has_room_for(bytes)) {
    LockedLink link = take(next_to_go);
    if (!link) return;
    evict(std::move(link));
  }
}

// Outlet leaves this to its layer above, since room is made by evicting copies.
std::byte* Outlet::take_buffer(std::size_t size, Need need) {
  CopyCache(context_).make_room(size);
  // What has come is not evictable until it has been handled, and any number of peers may be sending.
  if (need == Need::optional && !context_.domain().budget.has_room_for_arrival(size)) return nullptr;
  void* const memory = allocate(sizeof(Block) + size);
  return memory != nullptr ? (new (memory) Block{.size = size})->data() : nullptr;
}

}  // namespace troth::runtime
