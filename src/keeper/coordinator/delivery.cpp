#include "keeper/coordinator/delivery.hpp"

namespace troth::keeper {

namespace {

constexpr unsigned most_delivery_refusals = 4;  // so each holder has had two tries
constexpr std::chrono::milliseconds delivery_pause{500};

}  // namespace

Json Delivery::advance(const JobRecord& record, KeptFiles& result, Mailbox& mail) {
  if (!outcome_.is_null() || now() < next_try_) return outcome_;
  next_try_ = Instant::max();
  const auto address_of = [this](const Copy& copy) {
    return leadership_.roster.find(copy.machine)->report.member.address;
  };
  Json request{{"job", record.submission.id}, {"life", record.life},       {"folder", record.submission.out},
               {"result", record.result},     {"holders", Json::object()}, {"alone", refusals_ > 0}};
  for (const KeptFile& segment : record.segments) {
    const std::string& hash = segment.blobs.front().hash;
    for (const Copy& copy : result.at(hash).copies()) request["holders"][hash].push_back(address_of(copy));
  }
  for (Json& emitted = request["emitted"] = Json::array(); emitted.size() < mail.count(true);)
    std::ranges::copy(mail.after(true, emitted.size()), std::back_inserter(emitted));
  const std::vector<Copy>& heads = result.at(record.result.hash).copies();
  const Copy& head = heads.at(tries_++ % heads.size());
  // A machine that is lost meanwhile gives no answer, and that does not count.
  const auto conclude = lifetime_.bind([this, folder = record.submission.out, head](const Json& answer) {
    next_try_ = now() + delivery_pause;
    if (answer.is_null() || (!answer.at("written") && ++refusals_ < most_delivery_refusals)) return;
    outcome_ = {{"folder", folder}, {"machine", head.machine}, {"error", answer.at("error")}};
    leadership_.wake();
  });
  in_background([caller = leadership_.machine.caller, address = address_of(head), request, conclude] {
    Json answer;
    run_logged([&] { answer = caller.call(address, "write_out", request); });
    conclude(answer);
  });
  return nullptr;
}

}  // namespace troth::keeper
