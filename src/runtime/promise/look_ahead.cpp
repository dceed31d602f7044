#include "runtime/promise/look_ahead.hpp"

#include <boost/container/static_vector.hpp>

#include "runtime/domain/routes.hpp"
#include "runtime/promise/foresight.hpp"

namespace troth::runtime {
namespace {

template <class T>
using Few = boost::container::static_vector<T, look_ahead_batch>;

// What has been freed may hold anything, so a pointer from it is followed only into the domain's memory.
template <class T>
const T* follow(const Domain& domain, const T* pointer) {
  const std::uintptr_t offset =
      reinterpret_cast<std::uintptr_t>(pointer) - reinterpret_cast<std::uintptr_t>(domain.region.data());
  return offset < domain.region.size() - sizeof(T) && offset % alignof(T) == 0 ? pointer : nullptr;
}

// From each proxy to its newest waiter, and to that one's task.
void prefetch_readers(const Domain& domain, const Few<const Cell*>& proxies) {
  Few<const Waiter*> waiters;
  for (const Cell* const proxy : proxies) {
    const std::uintptr_t state = proxy->state.load(std::memory_order_relaxed);
    const Waiter* const waiter = Cell::waiters_in(state);
    if (waiter == nullptr || state >> owner_shift != 0) continue;
    prefetch_to_write(waiter);
    waiters.push_back(waiter);
  }
  for (const Waiter* const waiter : waiters) {
    if (const Task* const task = follow(domain, racy_load(waiter->task))) prefetch_to_write<2>(task);
  }
}

}  // namespace

void prefetch_for_completions(const Domain& domain, std::span<const rma::Completion> completions) {
  Few<const Cell*> proxies;
  Few<Address> indexed;
  const auto add = [&](const Cell* proxy) {
    if (proxy == nullptr) return;
    prefetch_to_write<2>(proxy);
    if (foresees(domain)) prefetch(&domain.routes->sighting_at(domain.cells.slot_of(*proxy)));
    proxies.push_back(proxy);
  };
  for (const rma::Completion& completion : completions) {
    if (completion.kind != rma::Completion::Kind::notice) continue;
    const Topic topic = topic_in(completion.tag);
    if (topic == Topic::value) add(domain.cells.at(subject_in(completion.tag)));
    if (topic != Topic::subscribed_value || completion.bytes.size() < sizeof(Address)) continue;
    const auto address = ByteReader(completion.bytes).get<Address>();
    if (address.creator == domain.space) {
      add(domain.cells.at(address.slot));
    } else {
      domain.links.index.prefetch(address);
      indexed.push_back(address);
    }
  }
  for (const Address& address : indexed) add(domain.links.index.guess(address));
  prefetch_readers(domain, proxies);
}

void prefetch_for_sending(const Domain& domain, std::span<const Handle> handles) {
  for (const Handle& handle : handles) {
    if (handle.cell != nullptr) prefetch_to_write<2>(handle.cell);
  }
  for (const Handle& handle : handles) {
    const Cell* const cell = handle.cell;
    if (cell == nullptr || cell->away) continue;
    const std::uint32_t slot = racy_load(cell->locator.slot);
    domain.windows.prefetch(slot != 0 ? slot : domain.windows.own_slot(domain.cells.slot_of(*cell)));
  }
}

void prefetch_for_arrival(const ThreadContext& context, std::span<const WireHandle> handles) {
  const Domain& domain = context.domain();
  for (const auto& [address, locator] : handles) {
    if (locator.domain == domain.index) domain.windows.prefetch(locator.slot);
    if (address.creator != domain.space) {
      domain.links.index.prefetch(address);
    } else if (const Cell* const own = domain.cells.at(address.slot)) {
      prefetch_to_write<2>(own);
    }
  }
  for (const Cell* const cell : context.next_cells(handles.size())) prefetch_to_write<2>(cell);
  for (const WireHandle& handle : handles) {
    if (handle.address.creator == domain.space) continue;
    if (const Cell* const known = domain.links.index.guess(handle.address)) prefetch_to_write<2>(known);
  }
}

void prefetch_for_freeing(const Domain& domain, std::span<Cell* const> cells) {
  Few<std::uint32_t> windows;
  for (const Cell* const cell : cells) {
    const std::uint32_t references = cell->references.load(std::memory_order_relaxed);
    if ((references & ~linked_bit) > 1) continue;
    if (const Parcel* const value = racy_load(cell->value)) prefetch_to_write(value);
    if (const Origin* const origin = racy_load(cell->origin)) prefetch_to_write(origin);
    if ((references & linked_bit) == 0) continue;
    const Address address{racy_load(cell->address.home), racy_load(cell->address.creator),
                          racy_load(cell->address.slot), racy_load(cell->address.generation)};
    if (address.creator != domain.space) domain.links.index.prefetch(address);
    if (racy_load(cell->away) || domain.alone()) continue;
    windows.push_back(racy_load(cell->locator.slot));
    domain.windows.prefetch(windows.back());
  }
  for (const std::uint32_t slot : windows) {
    if (const void* const image = domain.windows[{WindowId::homes, slot}].pointer<void>(Field::source))
      prefetch_to_write(image);
  }
}

}  // namespace troth::runtime
