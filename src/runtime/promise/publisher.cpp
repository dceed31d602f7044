#include "runtime/promise/publisher.hpp"

#include "base/plant.hpp"
#include "runtime/promise/carried.hpp"
#include "runtime/promise/cold_window.hpp"
#include "runtime/promise/subscriptions.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_published_at_once = 4096;

struct ListNode {
  ListNode* next;
  RemoteReader reader;
};

template <class Visit>
void visit_readers(ThreadContext& context, std::uint64_t list, const Visit& visit) {
  ListNode* oldest = nullptr;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  for (auto* node = reinterpret_cast<ListNode*>(list); node != nullptr;)
    oldest = std::exchange(node, std::exchange(node->next, oldest));
  while (oldest != nullptr) {
    visit(oldest->reader);
    context.deallocate(std::exchange(oldest, oldest->next), rma::list_node_bytes);
  }
}

}  // namespace

void take_readers(ThreadContext& context, std::uint64_t list,
                  const std::function<void(const RemoteReader&)>& visit) {
  visit_readers(context, list, visit);
}

void Publisher::offer_all() {
  Outlet& outlet = context_.outlet();
  std::vector<Cell*>& homes = outlet.newly_shared;
  for (std::size_t published = 0; !homes.empty(); ++published) {
    outlet.leaves_dormant = published >= most_published_at_once;
    Cell& cell = *homes.back();
    homes.pop_back();
    // The window holds no reference. Whoever sets the cell has one, and a cell that is freed unset has no
    // waker.
    if (!cell.add_window()) publish_resting(cell, *cell.value);
    context_.release(cell);
  }
  outlet.leaves_dormant = false;
}

void Publisher::on_set(Cell& cell, Parcel& value) {
  if (cell.away) {
    const Window window = domain_.windows[WindowId::at_relay(cell.address, domain_.index)];
    publish_at_relay(cell, value, SharedBuffers(context_).give_names(value, true), UINT64_MAX);
    // Last, since the window may close from now on.
    window[Field::awaits].store(0);
  } else {
    publish_at_home(cell, value);
  }
  catch_up();
}

void Publisher::publish_resting(Cell& cell, Parcel& value) {
  if (context_.pin(cell) != nullptr) {
    publish_at_home(cell, value);
    return context_.unpin(cell, value);
  }
  // A reader may warm the slices at any time.
  Parcel& still = copy_of(context_, value);
  publish_at_home(cell, still, true);
  context_.release(still);
}

void Publisher::publish_at_home(Cell& cell, Parcel& value, bool is_cold) {
  const Window window = domain_.windows[WindowId::at_home(cell.locator)];
  publish(window, value, SharedBuffers(context_).give_names(value, true),
          cell.value_epoch.load(std::memory_order_relaxed), cell.link.peer, UINT64_MAX,
          is_cold ? &cell : nullptr);
  if (cell.link.subscriber != 0) send_to_subscriber(context_, cell, *window.pointer<Export>(Field::source));
}

bool Publisher::publish_at_relay(Cell& proxy, Parcel& value, const NamedBuffers& names,
                                 std::uint64_t progress) {
  const Window window = domain_.windows[WindowId::at_relay(proxy.address, domain_.index)];
  // The window keeps the copy, even if the proxy's is evicted.
  std::uint64_t none = 0;
  if (!window[Field::copy].compare_exchange_strong(none, reinterpret_cast<std::uintptr_t>(&value)))
    return false;
  ThreadContext::retain(value);
  domain_.budget.count_relayed(value.total_bytes);
  window[Field::progress].store(progress);
  publish(window, value, names, domain_.cut.epoch.load(), nobody, progress);
  return true;
}

void Publisher::refuse_at_relay(Cell& proxy) {
  const Window window = domain_.windows[WindowId::at_relay(proxy.address, domain_.index)];
  if (std::uint64_t none = 0; window[Field::copy].compare_exchange_strong(none, no_copy)) {
    visit_readers(context_, window[Field::waiting].exchange(rma::closed_list),
                  [&](const RemoteReader& reader) {
                    rma::Chain chain;
                    chain.notify({tag_of(Topic::value, reader.subject)});
                    context_.outlet().post(reader.domain, chain, {.priority = rma::control_priority});
                  });
  }
  window[Field::awaits].store(0);
}

void Publisher::publish(Window window, Parcel& value, const NamedBuffers& names, Epoch epoch, Peer setter,
                        std::uint64_t progress, Cell* cold_home) {
  window.prefetch();
  Outlet& outlet = context_.outlet();
  const std::size_t bulk = bulk_bytes(value);
  const bool pulled = bulk > pushed_bulk_bytes;
  ByteWriter& head = outlet.begin_head();
  head.put(ValueHeader{epoch, std::uint16_t{pulled}});
  Shares none(0);
  Directory directory(context_);
  const Carried carried = write_carrying(directory, head, value, names, none, nobody, epoch);
  Export& whole =
      Export::create(context_, head.bytes(), pulled ? nullptr : &value, {carried.data(), carried.size()});
  const Export& image =
      cold_home != nullptr ? ColdWindow(context_, *LockedLink(*cold_home)).hide(whole) : whole;
  window.point(Field::source, &image);
  if (bulk != 0) window.point(Field::bulk, pulled ? &Export::create(context_, {}, &value) : &whole);

  // A reader keeps the window until it has the value, so these bytes need no receipt.
  std::uint64_t ordinal = 0;
  Uplink& uplink = domain_.uplink;
  const auto frontier = static_cast<std::uint64_t>(uplink.frontier.priority());
  visit_readers(context_, window[Field::waiting].exchange(rma::closed_list), [&](const RemoteReader& reader) {
    rma::Chain chain;
    // The setter has a copy, unless it has evicted it. If there are handles it must still take their shares.
    if (reader.domain == setter && bulk != 0 && value.handle_count == 0) {
      chain.notify({tag_of(Topic::recheck, reader.subject), {is_evictable(value) ? 1U : 0U}});
    } else {
      chain.deliver({tag_of(Topic::value, reader.subject), {ordinal++, pulled ? progress : 0, 0, frontier}},
                    image.source, value_extent);
    }
    const std::int64_t priority = frontier != 0
                                      ? uplink.hastened.take(reader.domain, reader.subject, reader.priority)
                                      : reader.priority;
    outlet.post(reader.domain, chain, outlet.paced(priority));
  });
}

void Publisher::withdraw(Window window, Parcel& value, std::uint64_t borrowed) {
  // Until now the parcel has kept its promises alive, whatever their weights.
  Directory directory(context_);
  const auto settle = [&](Parcel& parcel, Shares& shares) {
    for (const Handle& handle : parcel.handles()) {
      if (handle.cell != nullptr) directory.add_weight(*directory.lock(*handle.cell), -shares.next());
    }
  };
  if (Shares shares(borrowed); borrowed != 0) settle(value, shares);
  const std::uint64_t lent = value.handle_count != 0 ? window[Field::lent].load() : 0;
  if (Shares shares(lent); lent != 0 && !planted<"lent-not-settled">) {
    settle(value, shares);
    if (!planted<"carried-not-settled">) {
      for (Parcel* const carried : window.pointer<Export>(Field::source)->carried()) settle(*carried, shares);
    }
  }
  free_exports(window);
}

void Publisher::free_exports(Window window) {
  auto* const image = window.pointer<Export>(Field::source);
  auto* const bulk = window.pointer<Export>(Field::bulk);
  if (bulk != nullptr && bulk != image) bulk->destroy(context_);
  if (image != nullptr) image->destroy(context_);
}

}  // namespace troth::runtime
