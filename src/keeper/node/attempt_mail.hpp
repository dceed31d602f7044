// Answers what an attempt's domains on this machine ask in launch/mail.hpp. For the loop's thread only.
#pragma once

#include "keeper/node/mail_carrier.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

class AttemptMail {
 public:
  struct Events {
    std::function<void(std::uint32_t domain, const Json&)> tell;
    std::function<void(Verdict)> complain;
    std::function<void(std::function<void(const launch::LibraryCopies&)>)> clear_to_leave;
  };

  // Requires: it is destroyed no later than the charge is over.
  AttemptMail(Machine& machine, MailCarrier::Charge charge, Events events)
      : carrier_(std::make_shared<MailCarrier>(machine, std::move(charge))),
        events_(std::move(events)),
        lifetime_(machine.loop) {}

  void take(std::uint32_t domain, const std::vector<launch::MailRequest>& requests);
  // For `status`, or "".
  [[nodiscard]] std::string note() const;
  [[nodiscard]] bool is_fetching() const { return is_fetching_; }

 private:
  // Each of these three has one thread at most.
  void emit_next();
  void fetch_next();
  void watch();
  void on_messages(const Json& answer);
  void tell(const char* type, const std::vector<Errand>& errands) const;

  const std::shared_ptr<MailCarrier> carrier_;
  const Events events_;
  Lifetime lifetime_;
  std::deque<Errand> files_;
  std::deque<Errand> fetches_;
  std::map<std::string, Letter> sent_;
  std::multimap<std::string, Errand> unsent_;
  std::vector<Errand> untold_;  // those of them that have not been told so
  std::string delay_;           // of the files
  std::optional<Instant> audit_began_;
  bool is_emitting_ = false;
  bool is_fetching_ = false;
  bool is_watching_ = false;
};

}  // namespace troth::keeper
