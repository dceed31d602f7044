#include "keeper/groups/crew_uplink.hpp"

#include "control/records/sparse.hpp"

namespace troth::keeper {

CrewUplink::CrewUplink(Machine& machine, Attempt::Addresses address_of)
    : machine_(machine), address_of_(std::move(address_of)), flusher_(machine.loop, [this] { flush(); }) {}

// Those under it are dialled afresh, so that they too are told again what was lost with the link.
void CrewUplink::drop() {
  if (const auto last = std::exchange(caller_, nullptr)) last->interrupt();
  gang_.reset();
  unsent_.clear();
}

bool CrewUplink::admit(const std::shared_ptr<Connection>& caller, const Json& request) {
  const Stamp turn{request.at("attempt"), request.at("seat").get<Seat>().serial};
  if (turn < turn_) return false;
  drop();
  caller_ = caller;
  turn_ = turn;
  dispatcher_ = request.at("address");
  foreman_ = request.at("caller") == dispatcher_ ? "" : request.at("caller");
  return true;
}

bool CrewUplink::dismiss(const Dismissal& dismissal) {
  if (Stamp{dismissal.attempt, dismissal.seat.serial} < turn_) return false;
  drop();
  turn_ = {dismissal.attempt, dismissal.seat.serial + 1};
  return true;
}

bool CrewUplink::hear(const std::shared_ptr<Connection>& caller, const Json& message) {
  if (caller != caller_) return false;
  if (message.contains("seats")) {
    if (!gang_) gang_.emplace(machine_, address_of_, std::bind_front(&CrewUplink::pass_up, this));
    gang_->follow(message["seats"], message.at("call"));
  }
  if (gang_ && message.contains("for")) {
    for (const auto& [name, theirs] : message["for"].items()) gang_->post(name, theirs);
  }
  return message.contains("orders");
}

void CrewUplink::send(const HandReport& report, bool is_first, bool is_routine) {
  Json own = report;
  own.update({{"share", sparse(report.share)},
              {"tally", sparse(report.tally)},
              {"machine", machine_.self.name},
              {"serial", turn_.serial}});
  if (is_first || is_routine) own[is_first ? "is_first" : "is_routine"] = true;
  pass_up(own);
}

void CrewUplink::pass_up(Json& report) {
  if (!caller_) return;
  if (!report.contains("is_routine")) flusher_.request();
  unsent_.push_back(std::move(report));
}

void CrewUplink::flush() {
  if (!unsent_.empty()) caller_->post(encode_frame({{"reports", std::exchange(unsent_, Json::array())}}));
}

void CrewUplink::tick() {
  if (caller_ && !caller_->is_open()) drop();
  if (gang_) gang_->tick();
  flush();
}

}  // namespace troth::keeper
