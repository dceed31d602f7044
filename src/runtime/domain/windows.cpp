#include "runtime/domain/windows.hpp"

#include <sys/mman.h>

#include "base/plant.hpp"
#include "memory/returned_pages.hpp"
#include "runtime/domain/names.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {
namespace {

// Slot 0 is never used, so that an empty Locator names nothing.
constexpr std::uint32_t first_leased_slot = 1;
constexpr std::uint32_t largest_lease = 1U << 20;
constexpr std::uint32_t batch = 32;
constexpr std::chrono::milliseconds batch_patience{20};
constexpr std::size_t window_bytes = Windows::home_words * sizeof(Window::Word);
constexpr std::uint32_t page_windows = memory::page_bytes / window_bytes;
// The spare windows of all of a home's peers may take this share of its budget.
constexpr std::size_t spare_share = 64;
// A window on a list of vacated ones has no use for this word.
constexpr Field next_vacated = Field::lent;

std::uint32_t lease_size(std::size_t domains) {
  return domains == 0 ? 0 : std::min<std::size_t>(largest_lease, Windows::most_leased / domains);
}

rma::Table table_of(std::span<Window::Word> words, std::size_t words_each,
                    std::initializer_list<std::pair<Field, std::uint8_t>> own_fields) {
  using namespace rma::allow;
  rma::Table table{.base = reinterpret_cast<std::byte*>(words.data()),
                   .record_bytes = static_cast<std::uint32_t>(words_each * sizeof(Window::Word)),
                   .slots = static_cast<std::uint32_t>(words.size() / words_each),
                   .source_offset = export_source_offset};
  const auto expose = [&](Field field, std::uint8_t verbs) {
    table.allowed.at(static_cast<std::size_t>(field)) = verbs;
  };
  expose(Field::waiting, enlist);
  expose(Field::source, get | fetch);
  expose(Field::bulk, get | fetch);
  expose(Field::lent, fetch_add);
  expose(Field::attaches, get | fetch_add);
  for (const auto& [field, verbs] : own_fields) expose(field, verbs);
  return table;
}

void send_pages(ThreadContext& context, DomainIndex to, Topic topic, Bytes pages) {
  while (!pages.empty()) {
    const Bytes some = pages.first(std::min(pages.size(), rma::inline_bytes));
    rma::Chain chain;
    chain.deliver({tag_of(topic)}, std::array{some});
    context.outlet().post(to, chain, {.counted = false});
    pages = pages.subspan(some.size());
  }
}

}  // namespace

// Two promises that collide at one relay seldom do at the next.
WindowId WindowId::at_relay(const Address& address, DomainIndex relay) {
  return {relays, static_cast<std::uint32_t>(child_name(hash_of(address), relay) % Windows::relay_windows)};
}

std::uint64_t WindowId::key_of(const Address& address) { return hash_of(address) | 1; }

std::size_t Windows::words_for(std::uint32_t domains, std::size_t cells) {
  return domains == 1 ? 0
                      : (first_leased_slot + std::size_t{domains} * lease_size(domains) + cells) * home_words;
}

Windows::Windows(DomainIndex self, std::span<Window::Word> homes, std::span<Window::Word> relays,
                 std::span<Lease> leases)
    : self_(self),
      homes_(homes),
      relays_(relays),
      leases_(leases),
      lease_size_(lease_size(leases.size())),
      first_own_slot_(first_leased_slot + leases.size() * lease_size_) {
  // Leases are used sparsely. With huge pages, each peer would cost 2 MiB.
  if (!homes.empty()) madvise(homes.data(), homes.size_bytes(), MADV_NOHUGEPAGE);
}

rma::Tables Windows::tables() const {
  using namespace rma::allow;
  const rma::Table offers{.base = reinterpret_cast<std::byte*>(offers_.data()),
                          .record_bytes = sizeof(Window::Word),
                          .slots = static_cast<std::uint32_t>(offers_.size()),
                          .allowed = {rma::allow::swap | fetch},
                          .source_offset = export_source_offset};
  return {
      table_of(homes_, home_words,
               {{Field::weight, fetch_add}, {Field::releases, fetch_add}, {Field::tree_attaches, fetch_add}}),
      table_of(relays_, relay_words,
               {{Field::children, fetch_add},
                {Field::key, compare_swap},
                {Field::users, fetch_add},
                {Field::progress, get},
                {Field::followers, enlist}}),
      offers};
}

Window Windows::operator[](WindowId id) const {
  if (id.table == WindowId::offers) return Window(&offers_.at(id.slot));
  const bool is_home = id.table == WindowId::homes;
  const std::span<Window::Word> words = is_home ? homes_ : relays_;
  const std::size_t first = id.slot * (is_home ? home_words : relay_words);
  if (first >= words.size()) throw Malformed("a peer names a window that does not exist");
  return Window(&words[first]);
}

Locator Windows::locator_of(std::uint32_t slot) const {
  const std::uint64_t attaches = (*this)[{WindowId::homes, slot}][Field::attaches].load();
  return {slot, static_cast<std::uint16_t>(self_), static_cast<std::uint16_t>(attaches >> 32)};
}

Locator Windows::own(std::uint32_t cell_slot) const {
  // This changes nothing. But a page that is read first faults again at its first write, and that stops every
  // core of the process.
  std::uint64_t unused = 0;
  (*this)[{WindowId::homes, own_slot(cell_slot)}][Field::attaches].compare_exchange_strong(unused, 0);
  return locator_of(own_slot(cell_slot));
}

void Windows::occupy(Locator locator, std::uint32_t cell_slot) {
  // Readers of a leased window may have come first.
  (*this)[WindowId::at_home(locator)][Field::tree_attaches].fetch_add(std::uint64_t{cell_slot} << 32);
  if (locator.generation == 0) resident_bytes_.fetch_add(window_bytes, std::memory_order_relaxed);
}

void Windows::vacate(ThreadContext& context, Locator locator) {
  // Weights are what keeps a window from being reused too soon. The generation is a check on them, so it may
  // wrap. 0 stands for a window that has never been used.
  const std::uint64_t generation = locator.generation % UINT16_MAX + 1;
  const Window window = (*this)[WindowId::at_home(locator)];
  // Relaxed: whoever uses the window next hears of it through a lock or a chain.
  for (const Field field : {Field::waiting, Field::source, Field::bulk, Field::lent, Field::tree_attaches}) {
    if (planted<"window-reused-as-it-is"> && (field == Field::waiting || field == Field::source)) continue;
    window[field].store(0, std::memory_order_relaxed);
  }
  for (const Field field : {Field::attaches, Field::releases})
    window[field].store(generation << 32, std::memory_order_relaxed);
  if (locator.slot >= first_own_slot_) return;

  const DomainIndex holder = (locator.slot - first_leased_slot) / lease_size_;
  Lease& lease = leases_[holder];
  std::uint32_t slot = locator.slot;
  {
    const std::lock_guard hold(lease.lock);
    window[next_vacated].store(std::exchange(lease.vacated, slot), std::memory_order_relaxed);
    if (++lease.vacated_count < batch) return;
    lease.vacated_count = 0;
  }
  std::array<Locator, batch> freed;
  for (Locator& each : freed) {
    each = locator_of(slot);
    slot = static_cast<std::uint32_t>((*this)[WindowId::at_home(each)][next_vacated].exchange(0));
  }
  rma::Chain chain;
  chain.deliver({tag_of(Topic::vacated)}, std::array{rma::Bytes(std::as_bytes(std::span(freed)))});
  context.outlet().post(holder, chain, {.patience = batch_patience, .counted = false});
}

Locator Windows::lease(ThreadContext& context, DomainIndex home) {
  Lease& lease = leases_[home];
  const std::lock_guard hold(lease.lock);
  if (lease.reusable.empty() && !lease.blank.empty()) {
    Locator next = lease.blank.items().back();
    lease.blank.truncate(lease.blank.size() - 1);
    for (std::uint32_t index = 0; index < page_windows; ++index, ++next.slot)
      *lease.reusable.extend(context) = next;
  }
  if (!lease.reusable.empty()) {
    ++lease.in_use;
    const Locator locator = lease.reusable.items().back();
    lease.reusable.truncate(lease.reusable.size() - 1);
    return locator;
  }
  if (lease.fresh == lease_size_) return {};
  ++lease.in_use;
  return {first_leased_slot + self_ * lease_size_ + lease.fresh++, static_cast<std::uint16_t>(home), 0};
}

std::vector<Locator> Windows::take_pages(ThreadContext& context, Lease& lease) {
  SharedVector<Locator> spare = std::exchange(lease.reusable, {});
  std::ranges::sort(spare.items(), {}, &Locator::slot);
  std::vector<Locator> pages;
  for (std::span<const Locator> rest = spare.items(); !rest.empty();) {
    const Locator first = rest.front();
    const bool is_page = first.slot % page_windows == 0 && rest.size() >= page_windows &&
                         rest[page_windows - 1].slot == first.slot + page_windows - 1;
    (is_page ? pages.emplace_back() : *lease.reusable.extend(context)) = first;
    if (is_page) pages.back().generation = 0;
    rest = rest.subspan(is_page ? page_windows : 1);
  }
  spare.free(context);
  lease.searched_size = static_cast<std::uint32_t>(lease.reusable.size());
  return pages;
}

void Windows::take_back(ThreadContext& context, DomainIndex home, std::span<const std::byte> locators) {
  const std::size_t count = locators.size() / sizeof(Locator);
  const std::size_t allowed = std::max<std::size_t>(
      4 * page_windows, context.domain().budget.limit() / spare_share / window_bytes / leases_.size());
  Lease& lease = leases_[home];
  std::unique_lock hold(lease.lock);
  lease.searched_size = std::min<std::size_t>(lease.searched_size, lease.reusable.size());
  std::memcpy(lease.reusable.extend(context, count), locators.data(), count * sizeof(Locator));
  lease.in_use -= static_cast<std::uint32_t>(count);
  // Windows that come back in any order make whole pages only towards the end, so searches get more frequent.
  const std::size_t gained = lease.reusable.size() - lease.searched_size;
  const std::size_t due =
      std::max<std::size_t>(std::min(lease.searched_size, lease.in_use), lease.searched_size / 256);
  if (lease.reusable.size() < allowed || gained < std::max<std::size_t>(due, page_windows)) return;
  const std::vector<Locator> pages = take_pages(context, lease);
  hold.unlock();
  send_pages(context, home, Topic::surrendered, std::as_bytes(std::span(pages)));
}

void Windows::on_surrendered(ThreadContext& context, DomainIndex holder, std::span<const std::byte> pages) {
  for (ByteReader in(pages); !in.rest().empty();) {
    const std::uint32_t first = in.get<Locator>().slot;
    const std::uint32_t start = first_leased_slot + holder * lease_size_;
    if (first % page_windows != 0 || first < start || first - start + page_windows > lease_size_)
      throw Malformed("a peer surrenders windows that are not its own");
    for (std::uint32_t slot = first; slot < first + page_windows; ++slot) {
      if (locator_of(slot).generation != 0)
        resident_bytes_.fetch_sub(window_bytes, std::memory_order_relaxed);
    }
    memory::return_pages(
        std::as_writable_bytes(homes_.subspan(first * home_words, page_windows * home_words)));
  }
  send_pages(context, holder, Topic::blank, pages);
}

void Windows::on_blank(ThreadContext& context, DomainIndex home, std::span<const std::byte> pages) {
  Lease& lease = leases_[home];
  const std::lock_guard hold(lease.lock);
  for (ByteReader in(pages); !in.rest().empty();) *lease.blank.extend(context) = in.get<Locator>();
}

void Windows::free_lists(ThreadContext& context) {
  for (Lease& lease : leases_) {
    if (lease.fresh == 0) continue;
    lease.reusable.free(context);
    lease.blank.free(context);
  }
}

}  // namespace troth::runtime
