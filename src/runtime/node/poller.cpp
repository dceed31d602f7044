#include "runtime/node/poller.hpp"

#include <fmt/format.h>

#include "runtime/place/arrival.hpp"
#include "runtime/place/offers.hpp"
#include "runtime/promise/look_ahead.hpp"
#include "runtime/promise/publisher.hpp"
#include "runtime/task/fetch_ahead.hpp"

namespace troth::runtime {
namespace {

// Nothing that is ready waits while one of this size is handled.
constexpr std::size_t long_completion_bytes = 16 << 10;

}  // namespace

Poller::Poller(Dataflow& flow, Messenger& messenger, Exchange& exchange)
    : flow_(flow),
      domain_(flow.domain()),
      messenger_(messenger),
      exchange_(exchange),
      is_worker_(&flow.thread() < std::to_address(domain_.scheduler.worker_threads().end())) {
  flow.take_port();
  driver_ = messenger.transport()->make_driver(flow.outlet().port(), flow.outlet());
  flow.outlet().take_driver(*driver_);
}

bool Poller::drive() {
  driver_->flush_all();
  // A salvage waits for a moment when nobody is polling.
  if (domain_.has_failed() || (is_worker_ && domain_.uplink.sealed.load(std::memory_order_relaxed)))
    return false;
  std::atomic<bool>& polling = flow_.thread().polling;
  polling.store(true);
  const std::span<const rma::Completion> completions = driver_->poll();
  if (domain_.uplink.has_rounds()) flow_.let_sleep();
  try {
    for (std::size_t index = 0; index < completions.size(); ++index) {
      if (index % look_ahead_batch == 0)
        prefetch_for_completions(
            domain_, completions.subspan(index, std::min(look_ahead_batch, completions.size() - index)));
      if (completions[index].bytes.size() > long_completion_bytes) flow_.rouse_sleepers();
      handle(completions[index]);
    }
  } catch (const Malformed& problem) {
    domain_.fail(std::string("internal error: ") + problem.what());
  }
  flow_.rouse_sleepers();
  const bool any = !completions.empty();
  driver_->finish();
  // It frees what other threads have sent, and its cache counts as used. A worker trims when it is idle.
  if (any && !is_worker_ && domain_.budget.is_short()) flow_.trim();
  polling.store(false, std::memory_order_release);
  return any;
}

void Poller::gather() {
  if (domain_.has_failed()) return;
  flow_.thread().polling.store(true);
  driver_->poll();
  driver_->flush();
}

void Poller::handle(const rma::Completion& completion) {
  using enum rma::Completion::Kind;
  if (completion.kind == sent) return on_receipt(flow_, completion.tag);
  if (completion.kind == failed) {
    if (completion.status == rma::Status::no_memory) return domain_.budget.fail(domain_.budget.used());
    throw Malformed(fmt::format(
        "a chain between domains {} and {} was refused ({}), at word {} of window {}.{}", domain_.index,
        completion.peer, completion.status == rma::Status::not_allowed ? "not allowed" : "freed",
        completion.words[1], completion.words[0], completion.words[2]));
  }
  Message message{.from = completion.peer,
                  .topic = completion.kind == unreachable ? Topic::unreachable : topic_in(completion.tag),
                  .in = ByteReader(completion.bytes),
                  .block = completion.owned ? &block_of(completion.bytes.data()) : nullptr,
                  .subject = subject_in(completion.tag),
                  .words = completion.words,
                  .head_only = completion.head_only};
  handle(message);
  if (message.block != nullptr) flow_.release(*message.block);
}

void Poller::handle(Message& message) {
  if (message.topic >= first_queued_topic) return messenger_.queue(message);
  if (message.topic == Topic::task) {
    on_task(flow_, exchange_.pulls(), message);
  } else if (message.topic == Topic::stolen) {
    on_stolen(flow_, message);
  } else if (message.topic == Topic::fetch_ahead) {
    on_fetch_ahead(flow_, message);
  } else {
    exchange_.on_message(flow_, message);
  }
  Publisher(flow_).catch_up();
}

}  // namespace troth::runtime
