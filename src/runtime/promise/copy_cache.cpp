#include "runtime/promise/copy_cache.hpp"

#include "base/plant.hpp"
#include "runtime/promise/look_ahead.hpp"

namespace troth::runtime {
namespace {

// If a hot value's readers come and go, each release by a leaf would climb the whole tree.
constexpr std::chrono::milliseconds long_linger{250};
constexpr std::size_t most_tiny_copies = 2048;
constexpr std::size_t budget_for_a_tiny_copy = std::size_t{64} << 10;

// Of the copies that are next to go, so many are searched for one that nobody is reading.
constexpr int longest_search = 32;

std::uint32_t bytes_of(Link& link) { return cell_of(link).value_bytes.load(std::memory_order_relaxed); }

// Even a small copy is charged two pages, which bounds the size of the table.
std::size_t cache_charge(Link& link) { return std::max<std::size_t>(8192, bytes_of(link)); }

// A copy that holds handles would keep their promises alive.
bool is_cacheable(const Cell& cell) { return cell.is_set() && cell.value->handle_count == 0; }

bool is_being_read(Cell& cell) {
  const std::lock_guard hold(cell.lock);
  return cell.value != nullptr && cell.value->references.load(std::memory_order_relaxed) > 1;
}

}  // namespace

void CopyCache::list(Link& link, LinkList& list, bool in_front) {
  LinkDetails& details = Directory(context_).details(link);
  details.listed = true;
  const std::lock_guard hold(links_.lists_lock);
  in_front ? list.push_front(details) : list.push_back(details);
}

void CopyCache::unlist(Link& link) {
  LinkDetails* const details = link.details.load(relaxed);
  if (details == nullptr || !std::exchange(details->listed, false)) return;
  if (link.state == Link::State::lingering) links_.lingering_count.fetch_sub(1);
  if (link.state == Link::State::cached) links_.cached_bytes.fetch_sub(cache_charge(link));
  const std::lock_guard hold(links_.lists_lock);
  details->unlink();
}

// Takes the link that `choose` picks from the lists off its list. The order of locks allows only a try.
template <class Choose>
LockedLink CopyCache::take(const Choose& choose) {
  for (;; sched_yield()) {
    std::unique_lock hold_lists(links_.lists_lock);
    LinkDetails* const details = choose();
    if (details == nullptr) return {};
    LockedLink link(details->cell, std::try_to_lock);
    if (!link) continue;
    hold_lists.unlock();
    unlist(*link);
    return link;
  }
}

void CopyCache::count_copy(LinkDetails& details, std::uint32_t bytes) {
  if (bytes != details.copy_bytes)
    domain_.budget.count_copies(std::int64_t{bytes} - std::exchange(details.copy_bytes, bytes));
}

void CopyCache::list_copy(Link& link) {
  if (bytes_of(link) <= tiny_value_bytes || !cell_of(link).is_set()) return;
  LinkDetails& details = Directory(context_).details(link);
  if (details.listed) return;
  count_copy(details, details.own_bytes());
  // The newest copies were fetched furthest ahead of their readers.
  list(link, links_.copies, link.evicted);
}

void CopyCache::note_copy(Cell& cell) {
  if (cell.value_bytes.load(std::memory_order_relaxed) > tiny_value_bytes)
    list_copy(*Directory(context_).lock(cell));
}

bool CopyCache::linger(Link& link) {
  unlist(link);
  const Cell& cell = cell_of(link);
  // Most proxies never get a second handle: a spawner's for a result that it does not read, and a copy that
  // is read once. A cached copy remembers that it has released, so one that is read often lingers from then
  // on.
  const bool may_be_once = cell.is_set() ? (link.is_passing || is_cacheable(cell)) && !link.has_released
                                         : cell.address.creator == domain_.space;
  if (links_.hurried.load() || (may_be_once && !link.wide)) return false;
  Directory directory(context_);
  if (!directory.make_findable(link)) return false;
  // A proxy with no copy is forgotten when it releases, so it cannot know whether it has done so before.
  const bool for_long = link.wide && (link.has_released || !cell.is_set());
  link.state = Link::State::lingering;
  directory.details(link).lingers_until = domain_.clock.now() + (for_long ? long_linger : linger_time);
  links_.lingering_count.fetch_add(1);
  list(link, for_long ? links_.lingering_long : links_.lingering, false);
  return true;
}

void CopyCache::keep(LockedLink link) {
  Directory directory(context_);
  if (!is_cacheable(link.cell())) return directory.destroy(std::move(link));
  if (bytes_of(*link) <= tiny_value_bytes) return keep_tiny(std::move(link));
  if (!directory.make_findable(*link)) return directory.destroy(std::move(link));
  link->state = Link::State::cached;
  links_.cached_bytes.fetch_add(cache_charge(*link));
  list(*link, links_.cached, false);
}

// Each thread has its own share of these, and frees its oldest a batch at a time.
void CopyCache::keep_tiny(LockedLink link) {
  Directory directory(context_);
  Outlet& outlet = context_.outlet();
  link->state = Link::State::recent;
  if (link->is_kept) return;
  // A handle seldom comes back to its maker. If one does, the next copy is in the index.
  if (!outlet.has_port() || !link->indexed) return directory.destroy(std::move(link));
  link->is_kept = true;
  link.unlock();
  std::deque<Cell*>& copies = outlet.tiny_copies ? *outlet.tiny_copies : outlet.tiny_copies.emplace();
  copies.push_back(&link.cell());
  const std::size_t most = std::min(most_tiny_copies, domain_.budget.limit() / budget_for_a_tiny_copy);
  if (copies.size() * domain_.scheduler.workers() <= most) return;

  std::array<Cell*, look_ahead_batch> room{};
  const std::span<Cell*> oldest = std::span(room).first(std::min(room.size(), (copies.size() + 1) / 2));
  for (Cell*& cell : oldest) {
    prefetch_to_write<2>(cell = copies.front());
    copies.pop_front();
  }
  prefetch_for_freeing(domain_, oldest);
  for (Cell* const cell : oldest) {
    LockedLink old(*cell);
    old->is_kept = false;
    if (old->state == Link::State::recent) directory.destroy(std::move(old));
  }
}

void CopyCache::revive(Link& link) {
  unlist(link);
  link.state = Link::State::used;
  list_copy(link);
}

bool CopyCache::uncache_oldest() {
  if (links_.cached_bytes.load() == 0) return false;
  LockedLink link = take([&] { return links_.cached.empty() ? nullptr : &links_.cached.front(); });
  if (!link) return false;
  links_.cache_size.note_dropped(hash_of(link.cell().address));
  Directory(context_).destroy(std::move(link));
  return true;
}

void CopyCache::evict(LockedLink link) {
  count_copy(*link->details.load(relaxed), 0);
  Cell& cell = link.cell();
  // The conductor would fetch the job's result again and again, and never see it.
  if (cell.address == root_address && !planted<"result-evicted">) return;
  link->evicted = true;
  Parcel* copy = nullptr;
  {
    const std::lock_guard hold(cell.lock);
    copy = std::exchange(cell.value, nullptr);
    if (planted<"eviction-ends-attach">) cell.wanted.store(false);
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
  const auto next_to_go = [&]() -> LinkDetails* {
    auto link = copies.rbegin();
    for (int step = 0; step < longest_search && link != copies.rend(); ++step, ++link) {
      if (!is_being_read(link->cell)) return &*link;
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
  if (need == Need::optional && !planted<"pushed-without-room"> &&
      !context_.domain().budget.has_room_for_arrival(size))
    return nullptr;
  void* const memory = allocate(sizeof(Block) + size);
  return memory != nullptr ? (new (memory) Block{.size = size})->data() : nullptr;
}

}  // namespace troth::runtime
