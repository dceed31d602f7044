#include "runtime/promise/messenger.hpp"

#include "base/plant.hpp"
#include "runtime/promise/export.hpp"

namespace troth::runtime {

Messenger::Messenger(ThreadContext& context, const MakeTransport& make_transport)
    : context_(context), uplink_(context.domain().uplink) {
  const Domain& domain = context.domain();
  if (domain.alone()) return;
  context.outlet().take_port(uplink_.ports[domain.scheduler.workers()]);
  transport_ = make_transport({domain.index, domain.windows.tables(), uplink_.ports});
  driver_ = transport_->make_driver(context.outlet().port(), context.outlet());
}

ByteWriter& Messenger::begin(Topic topic) {
  topic_ = topic;
  head_.clear();
  return head_;
}

// A message is finished only once it has left the queue, which the transport cannot know.
void Messenger::send(Peer to, rma::Delivery delivery) {
  if (topic_ < first_uncounted_topic) ++sent_;
  delivery.counted = false;
  send_image(context_, to, topic_, head_.bytes(), nullptr, delivery);
}

void Messenger::queue(const Message& message) {
  const Bytes bytes = message.in.rest();
  Mail mail{message.from, message.topic, {bytes.begin(), bytes.end()}};
  const std::lock_guard hold(lock_);
  mail_.push_back(std::move(mail));
  has_mail_.store(true);
}

void Messenger::dispatch(const std::function<void(Message&)>& handle) {
  if (!has_mail()) return;
  std::unique_lock hold(lock_);
  const std::vector<Mail> taken = std::exchange(mail_, {});
  has_mail_.store(false);
  hold.unlock();
  for (const Mail& mail : taken) {
    if (uplink_.sealed.load()) return;
    if (mail.topic < first_uncounted_topic) ++received_;
    if (is_request(mail.topic)) ++messages_;
    Message message{mail.from, mail.topic, ByteReader(mail.bytes), nullptr};
    handle(message);
  }
}

void Messenger::flush() {
  if (driver_ && context_.outlet().port().has_posts()) driver_->flush();
}

void Messenger::flush_without_patience() {
  if (driver_) driver_->flush_without_patience();
}

void Messenger::seal() {
  uplink_.sealed.store(true);
  if (transport_ && !planted<"salvage-hears-a-message">) transport_->seal();
}

bool Messenger::is_cut_off() const {
  return std::ranges::none_of(context_.domain().scheduler.threads(),
                              [](const WorkerState& thread) { return thread.polling.load(); });
}

}  // namespace troth::runtime
