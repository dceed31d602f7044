#include "keeper/coordinator/files/delivery.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/seconds.hpp"

namespace troth::keeper {

namespace {

constexpr unsigned least_delivery_refusals = 4;  // so each holder has had two tries
constexpr std::chrono::milliseconds delivery_pause{500};
constexpr std::size_t most_sweepers = 8;

// A mount that hangs gives no error. To take a slow one for that costs only time, since the patience doubles.
Duration delivery_patience(std::uint64_t bytes, std::uint64_t files, unsigned overdue_tries) {
  const double seconds = 20 + static_cast<double>(bytes) / 5e6 + static_cast<double>(files) / 20;
  return to_duration(std::ldexp(seconds, static_cast<int>(overdue_tries)));
}

}  // namespace

std::string name_of_copy(const Host& machine) {
  const std::string id = machine.cluster();
  return id.substr(0, id.find('.') + 1);
}

std::string Delivery::describe() const {
  return fmt::format("writing its files to {}{}{}", record_.submission.out, problem_.empty() ? "" : ": ",
                     problem_);
}

Json Delivery::advance(KeptFiles& result, std::uint64_t files) {
  const std::string& folder = record_.submission.out;
  if (record_.accepted_by_copy != name_of_copy(leadership_.machine)) {
    return {{"folder", folder},
            {"machine", ""},
            {"error", fmt::format("this cluster is a copy, so it leaves {} to the original's job; `troth "
                                  "result` fetches the files",
                                  folder)}};
  }
  // The sweep comes first, since the result must still be secure when the job is recorded as done.
  if (!outcome_.is_null()) return record_.out_writers.empty() ? outcome_ : Json();
  if (now() < next_try_) return nullptr;
  if (!token_.empty()) {
    ++overdue_tries_;
    is_alone_ = true;
    problem_ = "a machine has not finished in time, so another tries";
  }
  begin_try(result, files);
  return nullptr;
}

void Delivery::begin_try(KeptFiles& result, std::uint64_t files) {
  const auto address_of = [this](const Copy& copy) {
    return leadership_.roster.find(copy.machine)->report.member.address;
  };
  token_ = security::random_hex(8);
  Json request{{"job", record_.submission.id},
               {"life", record_.life},
               {"folder", record_.submission.out},
               {"mode", record_.submission.origins.value("mode", Json())},
               {"token", token_},
               {"coordinator", leadership_.machine.self.address},
               {"result", record_.result},
               {"holders", Json::object()},
               {"account", record_.submission.origins.value("account", Json())},
               {"alone", is_alone_}};
  std::uint64_t bytes = record_.result.bytes;
  for (const KeptFile& segment : record_.segments) {
    const Blob& blob = segment.blobs.front();
    bytes += blob.bytes;
    for (const Copy& copy : result.at(blob.hash).copies())
      request["holders"][blob.hash].push_back(address_of(copy));
  }
  next_try_ = now() + delivery_patience(bytes, files, overdue_tries_);
  const std::vector<Copy>& heads = result.at(record_.result.hash).copies();
  const Copy& head = heads.at(tries_++ % heads.size());
  const bool is_its_only_try = record_.out_writers.insert(head.machine).second;
  const auto conclude = [this, token = token_, machine = head.machine, is_its_only_try](const Json& answer) {
    if (token != token_) return;
    if (is_its_only_try) record_.out_writers.erase(machine);
    on_answer(machine, answer);
  };
  const auto miss = [this, token = token_](const std::string& error) {
    if (token == token_) end_try(error);
  };
  const auto call = [caller = leadership_.machine.caller, address = address_of(head), request] {
    return caller.connect(address, usual_timeout)->call("write_out", request);  // once, unlike Caller::call
  };
  save_(lifetime_.bind([=, this] { lifetime_.offload(call, conclude, miss); }));
}

void Delivery::end_try(std::string problem) {
  token_.clear();
  problem_ = std::move(problem);
  next_try_ = now() + delivery_pause;
}

void Delivery::on_answer(const std::string& machine, const Json& answer) {
  std::string error = answer.at("error");
  end_try(error);
  if (!answer.at("written")) {
    is_alone_ = true;
    if (answer.at("patience_seconds").is_null()) return;
    refused_since_ = refused_since_.value_or(now());
    if (++refusals_ < least_delivery_refusals ||
        now() < *refused_since_ + to_duration(answer["patience_seconds"]))
      return;
    error += "; `troth result` fetches them";
  }
  outcome_ = {{"folder", record_.submission.out}, {"machine", machine}, {"error", error}};
  call_off(leadership_.wake);
}

void Delivery::call_off(Action then) {
  token_.clear();
  on_swept_ = std::move(then);
  leases_end_ = now() + out_lease;
  sweep();
}

// A writer that does not answer may be paused between its last look at the lease and a rename. Another
// machine that sees the folder takes its drafts away. If none can reach the folder, the word of a writer
// whose lease is over will do.
void Delivery::sweep() {
  if (!on_swept_) return;
  if (has_swept_ && now() > leases_end_) record_.out_writers.clear();
  if (record_.out_writers.empty()) return std::exchange(on_swept_, {})();
  for (const std::string& writer : record_.out_writers) {
    sweep_on(writer);
    if (now() > leases_end_) sweep_on(writer, true);
  }
  if (now() + out_lease > leases_end_ + delivery_pause) {
    Names others = leadership_.roster.up(true);
    others.resize(std::min(others.size(), most_sweepers));
    for (const std::string& other : others) sweep_on(other);
  }
  leadership_.machine.loop.after(delivery_pause, lifetime_.bind([this] { sweep(); }));
}

void Delivery::sweep_on(const std::string& machine, bool only_asks) {
  if (!leadership_.roster.is_up(machine) || !sweeping_.emplace(machine, only_asks).second) return;
  Json request{{"life", record_.life}, {"folder", record_.submission.out}};
  if (only_asks) request["only_asks"] = true;
  lifetime_.offload(
      [caller = leadership_.machine.caller, address = leadership_.roster.find(machine)->report.member.address,
       request] { return caller.call(address, "write_out", request).at("swept").get<bool>(); },
      [this, machine, only_asks](bool is_swept) {
        sweeping_.erase({machine, only_asks});
        has_swept_ = has_swept_ || !only_asks;
        if (is_swept && record_.out_writers.erase(machine) > 0 && record_.out_writers.empty()) sweep();
      },
      [this, machine, only_asks](const std::string&) {
        sweeping_.erase({machine, only_asks});
      });
}

}  // namespace troth::keeper
