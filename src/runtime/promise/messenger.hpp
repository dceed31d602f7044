// Owns a domain's transport, and carries the messages that are off the path of tasks and values: waves,
// credit, standings and the claims of a restore. Whichever thread polls queues them for the one that keeps
// house.
#pragma once

#include <functional>

#include "runtime/promise/image.hpp"

namespace troth::runtime {

using MakeTransport = std::function<std::unique_ptr<rma::Transport>(const rma::Endpoint&)>;

class Messenger {
 public:
  // `context` is the housekeeper's.
  Messenger(ThreadContext& context, const MakeTransport& make_transport);

  // Any thread may call these.
  // Null in a domain that is alone.
  [[nodiscard]] rma::Transport* transport() const { return transport_.get(); }
  [[nodiscard]] rma::Traffic traffic() const { return transport_ ? transport_->traffic() : rma::Traffic{}; }
  void queue(const Message& message);
  [[nodiscard]] bool has_mail() const { return has_mail_.load(); }

  // Of all chains and messages that can give an idle domain work. Over all domains, the two are equal when
  // none is under way.
  [[nodiscard]] std::uint64_t sent() const { return sent_ + uplink_.total(&rma::Port::posted); }
  [[nodiscard]] std::uint64_t received() const { return received_ + uplink_.total(&rma::Port::finished); }
  // How many requests this domain has handled.
  [[nodiscard]] std::uint64_t messages() const { return messages_; }
  // Whether any memory is kept only for a peer's sake.
  [[nodiscard]] bool lending() const { return uplink_.loans.load() != 0; }

  // Starts the message that the next send() posts.
  ByteWriter& begin(Topic topic);
  void send(Peer to, rma::Delivery delivery);
  void send_control(Peer to) { send(to, {.priority = rma::control_priority}); }
  void dispatch(const std::function<void(Message&)>& handle);
  void flush();
  void flush_without_patience();

  // From now on, all that comes to this domain or is posted by it is dropped.
  void seal();
  // Whether, since seal(), every thread has finished with what it had already polled.
  [[nodiscard]] bool is_cut_off() const;

 private:
  struct Mail {
    Peer from;
    Topic topic;
    std::vector<std::byte> bytes;
  };

  ThreadContext& context_;
  Uplink& uplink_;
  std::unique_ptr<rma::Transport> transport_;
  std::unique_ptr<rma::Driver> driver_;
  Topic topic_ = Topic::none;
  ByteWriter head_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  std::uint64_t messages_ = 0;

  alignas(64) std::atomic<bool> has_mail_{false};
  SpinLock lock_;
  std::vector<Mail> mail_;  // guarded by lock_
};

}  // namespace troth::runtime
