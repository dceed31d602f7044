#include "runtime/promise/copy_cache.hpp"

#include "base/plant.hpp"
#include "runtime/promise/export.hpp"
#include "runtime/promise/look_ahead.hpp"
#include "runtime/promise/releases.hpp"

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

// Each time that a proxy comes back it lingers longer, or readers that come and go would each cost a release.
// No step is steep, since the last stay keeps all that the value reaches for nothing. And much waits for a
// job to be quiet, so a domain that has been idle for a while is quicker.
struct Stay {
  Duration time;
  Duration if_idle;
  std::uint8_t next;
};
constexpr std::array<Stay, Links::stays> stays{
    {{10ms, 10ms, 1}, {40ms, 10ms, 2}, {250ms, 10ms, 4}, {250ms, 250ms, 4}, {1s, 250ms, 5}, {4s, 250ms, 5}}};

constexpr std::size_t largest_cache_bytes = std::size_t{2} << 30;
constexpr std::size_t most_tiny_copies = 2048;
constexpr std::size_t budget_for_a_tiny_copy = std::size_t{64} << 10;

// Of the copies that are next to go, so many are searched for one that nobody is reading.
constexpr int longest_search = 32;

std::uint32_t bytes_of(Link& link) { return cell_of(link).value_bytes.load(std::memory_order_relaxed); }

// Even a small copy is charged two pages, which bounds the size of the table.
std::size_t cache_charge(Link& link) { return std::max<std::size_t>(8192, bytes_of(link)); }

bool has_husk(const Cell& cell) {
  const LinkDetails* const details = cell.link.details.load(relaxed);
  return details != nullptr && details->husk != nullptr;
}

bool stays_long(const LinkDetails& details) { return details.came_again || details.is_anchored; }

// A copy that holds handles would keep their promises alive.
bool is_cacheable(const Cell& cell) { return cell.is_set() && cell.value->handle_count == 0; }

// The caller must release it, once it has unlocked the link.
Parcel* take_copy(Cell& cell) {
  const std::lock_guard hold(cell.lock);
  if (cell.value != nullptr) cell.state.store(0);
  return std::exchange(cell.value, nullptr);
}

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
  if (link.state == Link::State::cached) {
    links_.cached_bytes.fetch_sub(cache_charge(link));
    if (stays_long(*details)) links_.cached_again_bytes.fetch_sub(cache_charge(link));
  }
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
  if (bytes_of(link) <= tiny_value_bytes || !(cell_of(link).is_set() || has_husk(cell_of(link)))) return;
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
  const bool is_hot = (link.wide || link.is_hot) && (link.has_released || !cell.is_set());
  if (links_.hurried.load() || (may_be_once && !link.wide)) return false;
  if (!is_hot && context_.outlet().cascade_depth >= Cascade::depth_after_lingering) return false;
  Directory directory(context_);
  if (!directory.make_findable(link)) return false;
  LinkDetails& details = directory.details(link);
  if (details.stay == 0) details.stay = links_.cache_size.past_of(hash_of(cell.address)).stay;
  link.state = Link::State::lingering;
  details.lingers_since = domain_.clock.now();
  links_.lingering_count.fetch_add(1);
  list(link, links_.lingering.at(is_hot ? std::max(details.stay, first_hot_stay) : details.stay), false);
  return true;
}

void CopyCache::discard(LockedLink link) {
  unlist(*link);
  forget(std::move(link), false);
}

void CopyCache::forget(LockedLink link, bool had_copy) {
  // A thread that lists it as tiny is the only one that may free it.
  if (link->is_kept) return keep_tiny(std::move(link));
  const LinkDetails* const details = link->details.load(relaxed);
  const std::uint32_t stay = details != nullptr ? details->stay : 0;
  if (had_copy || stay != 0) links_.cache_size.remember(hash_of(link.cell().address), stay, had_copy);
  Directory(context_).destroy(std::move(link));
}

void CopyCache::keep(LockedLink link) {
  Directory directory(context_);
  Cell& cell = link.cell();
  const LinkDetails* const details = link->details.load(relaxed);
  if (!has_husk(cell) && (details == nullptr || !details->is_anchored)) {
    if (!is_cacheable(cell)) return forget(std::move(link), false);
    if (link->is_kept || (!link->is_hot && bytes_of(*link) <= tiny_value_bytes))
      return keep_tiny(std::move(link));
  }
  if (!directory.make_findable(*link)) return forget(std::move(link), false);
  link->state = Link::State::cached;
  const bool is_lasting = stays_long(directory.details(*link));
  links_.cached_bytes.fetch_add(cache_charge(*link));
  if (is_lasting) links_.cached_again_bytes.fetch_add(cache_charge(*link));
  list(*link, is_lasting ? links_.cached_again : links_.cached, false);
  Parcel* const copy = is_cacheable(cell) ? nullptr : take_copy(cell);
  link.unlock();
  if (copy != nullptr) context_.release(*copy);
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
  LockedLink link = take([&] {
    LinkList& list = links_.cached.empty() ? links_.cached_again : links_.cached;
    return list.empty() ? nullptr : &list.front();
  });
  if (!link) return false;
  forget(std::move(link), true);
  return true;
}

// While half of the budget is free, those that came again stay, and leave the others their first room.
bool CopyCache::is_overfull() const {
  const Budget& budget = domain_.budget;
  const std::size_t share = std::min(largest_cache_bytes, budget.limit() / 8);
  std::size_t room = std::min(share, links_.cache_size.bytes());
  if (budget.used() <= budget.limit() / 2)
    room = std::max(room, links_.cached_again_bytes.load() + std::min(share, CacheSize::smallest));
  return links_.cached_bytes.load() > room || budget.is_short();
}

void CopyCache::evict(LockedLink link) {
  LinkDetails& details = *link->details.load(relaxed);
  count_copy(details, 0);
  Cell& cell = link.cell();
  // The conductor would fetch the job's result again and again, and never see it.
  if (cell.address == root_address && !planted<"result-evicted">) return;
  link->evicted = true;
  if (planted<"eviction-ends-attach">) cell.wanted.store(false);
  Parcel* const copy = take_copy(cell);
  Export* const husk = std::exchange(details.husk, nullptr);
  link.unlock();
  if (copy != nullptr) context_.release(*copy);
  if (husk != nullptr) husk->destroy(context_);
}

Instant CopyCache::tend(Instant now, bool is_idle) {
  const Budget& budget = domain_.budget;
  const bool at_once = links_.hurried.load() || budget.is_short();
  Instant next_due = Instant::max();
  for (std::size_t stay = 0; stay < stays.size(); ++stay) {
    LinkList& list = links_.lingering.at(stay);
    const Duration time = is_idle ? stays.at(stay).if_idle : stays.at(stay).time;
    const auto due = [&]() -> LinkDetails* {
      if (list.empty()) return nullptr;
      if (at_once || list.front().lingers_since + time <= now) return &list.front();
      next_due = std::min(next_due, list.front().lingers_since + time);
      return nullptr;
    };
    while (links_.lingering_count.load() != 0) {
      LockedLink link = take(due);
      if (!link) break;
      link->details.load(relaxed)->stay = stays.at(stay).next;
      const Cascade cascade(context_, Cascade::depth_after_lingering);
      Directory(context_).retire(std::move(link));
    }
  }
  while (is_overfull() && uncache_oldest()) {
  }
  make_room(0);
  return next_due;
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
