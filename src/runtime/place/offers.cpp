#include "runtime/place/offers.hpp"

#include "rma/source.hpp"
#include "runtime/place/arrival.hpp"
#include "runtime/promise/publisher.hpp"
#include "runtime/promise/shipping.hpp"

namespace troth::runtime {
namespace {

WindowId window_for(const Domain& domain, Peer victim, Peer thief) {
  const std::uint32_t domains = domain.attempt.topology.domains();
  return {WindowId::offers,
          static_cast<std::uint32_t>(std::countr_zero((thief + domains - victim) % domains))};
}

void land_all(Dataflow& flow, ByteReader in, Peer from) {
  while (!in.rest().empty()) read_task(flow, in, from).land(flow);
}

}  // namespace

void Offers::publish(Peer thief, std::span<Task* const> tasks, Epoch epoch, Instant lapses) {
  const WindowId id = window_for(domain_, domain_.index, thief);
  if (const auto last = std::ranges::find(open_, id.slot, &Open::slot); last != open_.end()) {
    close(*last);
    open_.erase(last);
  }
  ByteWriter& head = flow_.outlet().begin_head();
  for (Task* const task : tasks) write_task(flow_, head, *task, thief, epoch);
  const Export& image = Export::create(flow_, head.bytes(), nullptr);
  domain_.uplink.loans.fetch_add(1, std::memory_order_relaxed);
  domain_.windows[id].point(Field::offer, &image);
  open_.push_back({id.slot, tasks.size(), lapses});
  Publisher(flow_).catch_up();
  for (Task* const task : tasks) flow_.free_task(*task);
}

void Offers::close(const Open& offer) {
  const std::uint64_t image = domain_.windows[{WindowId::offers, offer.slot}][Field::offer].exchange(0);
  if (image == 0) {
    claimed_tasks_ += offer.tasks;
    return;
  }
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  land_all(flow_, ByteReader(rma::inline_bytes_of(reinterpret_cast<Export*>(image)->source)), domain_.index);
  on_receipt(flow_, image);
}

void Offers::take_back(Instant lapsed_by) {
  std::erase_if(open_, [&](const Open& offer) {
    if (offer.lapses > lapsed_by) return false;
    close(offer);
    return true;
  });
}

void claim_offer(ThreadContext& context, Peer victim, Bytes request, bool more) {
  const Domain& domain = context.domain();
  rma::Chain chain;
  const rma::Result image = chain.swap(window_for(domain, victim, domain.index)[Field::offer], 0);
  const auto enough = more ? std::nullopt : std::optional(chain.skip_if(image != 0));
  chain.deliver({tag_of(Topic::steal)}, std::array{request});
  if (enough) chain.resume(*enough);
  chain.end_if(image == 0);
  chain.fetch(image, {tag_of(Topic::stolen), {image}});
  context.outlet().post(victim, chain, {.priority = rma::control_priority});
}

// The victim's word may hold a newer offer by now, so the notice names this one.
void on_stolen(Dataflow& flow, Message& message) {
  land_all(flow, message.in, message.from);
  rma::Chain chain;
  chain.notify({tag_of(Topic::landed), {message.words[0]}});
  flow.outlet().post(message.from, chain, {.priority = rma::control_priority});
}

}  // namespace troth::runtime
