#include "runtime/promise/cold_window.hpp"

#include <bit>

#include "runtime/promise/directory.hpp"
#include "runtime/promise/publisher.hpp"
#include "runtime/promise/releases.hpp"

namespace troth::runtime {
namespace {

// By its address, since the notice may come after the promise has been freed.
void tell_home(ThreadContext& context, const Cell& proxy, std::uint64_t tag, std::int64_t priority,
               const rma::Delivery& delivery) {
  const auto [first, second] = std::bit_cast<std::array<std::uint64_t, 2>>(proxy.address);
  rma::Chain chain;
  chain.notify({tag, {first, second, proxy.locator.slot, static_cast<std::uint64_t>(priority)}});
  context.outlet().post(proxy.locator.domain, chain, delivery);
}

}  // namespace

ColdWindow::ColdWindow(ThreadContext& context, Link& link)
    : context_(context),
      link_(link),
      is_published_(link.open && link.offered && !cell_of(link).away &&
                    window()[Field::waiting].load() == rma::closed_list) {}

Window ColdWindow::window() const {
  return context_.domain().windows[WindowId::at_home(cell_of(link_).locator)];
}

bool ColdWindow::is_open() const {
  if (!is_published_) return false;
  const LinkDetails* const details = link_.details.load(relaxed);
  return details == nullptr || window().pointer<Export>(Field::source) != details->cold_head;
}

bool ColdWindow::has_reads() const {
  const LinkDetails* const details = link_.details.load(relaxed);
  return Directory(context_).served_attaches(window()) != (details != nullptr ? details->ended_reads : 0);
}

const Export& ColdWindow::hide(Export& image) {
  LinkDetails& details = Directory(context_).details(link_);
  if (details.cold_head != nullptr) return *details.cold_head;
  ByteReader in(image.head());
  auto header = in.get<ValueHeader>();
  header.cold = 1;
  ByteWriter head;
  head.put(header);
  head.append(in.rest());
  details.warm_head = &image;
  return *(details.cold_head = &Export::create(context_, head.bytes(), nullptr));
}

bool ColdWindow::shut() {
  if (!is_open()) return true;
  if (has_reads()) return false;
  window()[Field::source].store(
      reinterpret_cast<std::uintptr_t>(&hide(*window().pointer<Export>(Field::source))));
  if (!has_reads()) return true;
  open();
  return false;
}

std::vector<Block*> ColdWindow::follow(Parcel& value) {
  return is_published_ ? window().pointer<Export>(Field::bulk)->rebind(value) : std::vector<Block*>();
}

void ColdWindow::open() {
  if (is_published_) window().point(Field::source, link_.details.load(relaxed)->warm_head);
}

void ColdWindow::discard() {
  LinkDetails* const details = link_.details.load(relaxed);
  if (details == nullptr || details->cold_head == nullptr) return;
  window().point(Field::source, details->warm_head);
  std::exchange(details->cold_head, nullptr)->destroy(context_);
}

void end_read(ThreadContext& context, const Cell& proxy, bool at_once) {
  tell_home(context, proxy, tag_of(Topic::read_ended), 0,
            at_once ? rma::Delivery{.priority = rma::control_priority} : Releases(context).delivery());
}

void recall(ThreadContext& context, const Cell& proxy, std::uint32_t pull, std::int64_t priority) {
  tell_home(context, proxy, tag_of(Topic::recall, pull), priority, {.priority = rma::control_priority});
}

void answer_recall(ThreadContext& context, const Recall& recall) {
  rma::Chain chain;
  chain.notify({tag_of(Topic::progress, recall.pull), {UINT64_MAX}});
  context.outlet().post(recall.peer, chain, {.priority = rma::control_priority});
  context.release(*recall.home);
}

void on_cold_notice(ThreadContext& context, const Message& message) {
  Directory directory(context);
  Cell* const home = directory.retain_home(message.address(), static_cast<std::uint32_t>(message.words[2]));
  if (message.topic == Topic::read_ended) {
    if (home == nullptr) return;
    ++directory.details(*LockedLink(*home)).ended_reads;
    return context.release(*home);
  }
  if (home == nullptr) throw Malformed("a peer recalls a value that has been freed");
  const Recall recall{home, static_cast<std::int64_t>(message.words[3]), message.from,
                      static_cast<std::uint32_t>(message.subject)};
  if (ColdWindow(context, *LockedLink(*home)).is_open()) return answer_recall(context, recall);
  Store& store = context.domain().store;
  {
    const std::lock_guard hold(store.lock);
    *store.recalls.extend(context) = recall;
    store.recall_count.fetch_add(1);
  }
  context.domain().signals.wake_agent();
}

}  // namespace troth::runtime
