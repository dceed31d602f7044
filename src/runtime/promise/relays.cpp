#include "runtime/promise/relays.hpp"

#include "base/plant.hpp"
#include "runtime/promise/attach.hpp"
#include "runtime/promise/copy_cache.hpp"
#include "runtime/promise/publisher.hpp"

namespace troth::runtime {
namespace {

// A smaller value costs its home about as much as a window would cost here.
constexpr std::uint32_t least_lent_bytes = 16 << 10;

bool is_worth_lending(const Cell& cell) {
  return cell.away && cell.value_bytes.load(relaxed) >= least_lent_bytes;
}

}  // namespace

// The proxy may have no weight of its own. Each child leaves its seed as weight in the window.
Cell& Relays::on_opened(Dataflow& context, const Message& message) {
  Directory directory(context);
  LockedLink link = directory.resolve(message.address(), std::bit_cast<Locator>(message.words[2]), true);
  Cell& proxy = link.cell();
  directory.widen(*link);
  link.unlock();
  const Window window = domain_.windows[WindowId::at_relay(proxy.address, domain_.index)];
  ThreadContext::retain(proxy);
  window[Field::awaits].store(1);
  window.point(Field::proxy, &proxy);
  // A copy may be evicted between the two looks.
  while (!proxy.add_window()) {
    Parcel* const value = context.pin(proxy);
    if (value == nullptr) continue;
    Publisher(context).on_set(proxy, *value);
    context.unpin(proxy, *value);
    return proxy;
  }
  if (!planted<"relay-without-value">)
    attach_proxy(context, proxy, static_cast<std::int64_t>(message.words[3]));
  return proxy;
}

void Relays::on_unused(std::uint32_t slot) {
  unused_count_.fetch_add(1);
  const std::lock_guard hold(lock_);
  unused_.push_back({slot, domain_.clock.now()});
}

bool Relays::enter(const Cell& proxy) {
  const Window window = domain_.windows[WindowId::at_relay(proxy.address, domain_.index)];
  if (window.pointer<Cell>(Field::proxy) != &proxy) return false;
  const bool closing = (window[Field::users].fetch_add(1) & closing_bit) != 0;
  if (!closing && window.pointer<Cell>(Field::proxy) == &proxy) return true;
  leave(proxy);
  return false;
}

void Relays::leave(const Cell& proxy) { leave(WindowId::at_relay(proxy.address, domain_.index).slot); }

void Relays::leave(std::uint32_t slot) {
  if (domain_.windows[{WindowId::relays, slot}][Field::users].fetch_sub(1) == 1) on_unused(slot);
}

void Relays::lend(Dataflow& context, Cell& cell, Instant until) {
  if (!is_worth_lending(cell) || domain_.budget.is_short()) return;
  Directory directory(context);
  if (directory.details(*directory.lock(cell)).service.copies_sent >= most_borrowers) return;
  Parcel* const value = context.pin(cell);
  if (value == nullptr) return;
  const WindowId id = WindowId::at_relay(cell.address, domain_.index);
  const Window window = domain_.windows[id];
  if (std::uint64_t none = 0;
      (window[Field::users].fetch_add(1) & closing_bit) == 0 &&
      window[Field::key].compare_exchange_strong(none, WindowId::key_of(cell.address))) {
    ThreadContext::retain(cell);
    window.point(Field::proxy, &cell);
    Publisher(context).on_set(cell, *value);
  }
  context.unpin(cell, *value);
  unused_count_.fetch_add(1);
  const std::lock_guard hold(lock_);
  lent_.push_back({id.slot, until});
}

bool Relays::is_lent(const Domain& domain, const Cell& cell) {
  if (!is_worth_lending(cell)) return false;
  const Window window = domain.windows[WindowId::at_relay(cell.address, domain.index)];
  return window.pointer<Cell>(Field::proxy) == &cell && window[Field::attaches].load() < most_borrowers;
}

std::optional<std::uint32_t> Relays::take_oldest(std::deque<Unused>& list, Instant before) {
  const std::lock_guard hold(lock_);
  if (list.empty() || before < list.front().since) return std::nullopt;
  const std::uint32_t slot = list.front().slot;
  list.pop_front();
  return slot;
}

void Relays::tend(ThreadContext& context, Instant now) {
  const bool at_once = domain_.links.hurried.load() || domain_.budget.used() > domain_.budget.tight();
  const Instant before = at_once ? Instant::max() : now - CopyCache::linger_time;
  for (std::size_t left = unused_count_.load(); left > 0; --left) {
    if (const auto lent = take_oldest(lent_, before)) {
      leave(*lent);
    } else if (const auto unused = take_oldest(unused_, before)) {
      close(context, *unused);
    } else {
      return;
    }
    unused_count_.fetch_sub(1);
  }
}

void Relays::close(ThreadContext& context, std::uint32_t slot) {
  const Window window = domain_.windows[{WindowId::relays, slot}];
  // Whoever uses it now will say when it is unused again.
  if (std::uint64_t users = 0; !window[Field::users].compare_exchange_strong(users, closing_bit)) {
    if (!planted<"relay-closed-in-use">) return;
    window[Field::users].fetch_add(closing_bit);
  }
  if (window[Field::awaits].load() != 0) {
    // Its children have been served from a pull, or by a thread that has not quite finished.
    on_unused(slot);
  } else if (Cell* const proxy = window.pointer<Cell>(Field::proxy)) {
    Parcel* const copy =
        window[Field::copy].load() != no_copy ? window.pointer<Parcel>(Field::copy) : nullptr;
    if (copy != nullptr) Publisher(context).withdraw(window, *copy);
    {
      Directory directory(context);
      const LockedLink link = directory.lock(*proxy);
      const auto served = static_cast<std::uint32_t>(copy != nullptr ? window[Field::attaches].load() : 0);
      directory.add_weight(*link, window[Field::lent].load());
      directory.add_children(*link, static_cast<std::int32_t>(window[Field::children].load()));
      directory.count(*link, {.operations = 3 * served, .copies_sent = served});
      domain_.links.burden.relayed_copies.fetch_add(served, std::memory_order_relaxed);
    }
    for (const Field field :
         {Field::waiting, Field::source, Field::bulk, Field::lent, Field::attaches, Field::children,
          Field::progress, Field::followers, Field::proxy, Field::copy, Field::key})
      window[field].store(0);
    if (copy != nullptr) {
      domain_.budget.count_relayed(-std::int64_t{copy->total_bytes});
      context.release(*copy);
    }
    context.release(*proxy);
  }
  window[Field::users].fetch_sub(closing_bit);
}

}  // namespace troth::runtime
