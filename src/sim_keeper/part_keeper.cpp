#include "sim_keeper/part_keeper.hpp"

#include <fmt/format.h>

#include "control/restorable.hpp"
#include "sim_keeper/monitor.hpp"

namespace troth::keeper::simulated {

std::vector<Part> PartKeeper::of(const std::string& job, const Checkpoint& checkpoint) const {
  std::vector<Part> parts;
  for (auto [next, end] = machine_.disk.parts.equal_range(job); next != end; ++next) {
    if (next->second.checkpoint == checkpoint) parts.push_back(next->second);
  }
  return parts;
}

HeldParts PartKeeper::held_of(const std::string& job, const Checkpoint& checkpoint) const {
  HeldParts held;
  for (const Part& part : of(job, checkpoint)) {
    held.parts.push_back({part.domain, "manifest"});
    held.bytes.push_back(1);
    if (part.saver == machine_.name) held.own.push_back(part.domain);
  }
  return held;
}

void PartKeeper::erase(const std::string& job, const std::function<bool(const Checkpoint&)>& is_needless) {
  std::erase_if(machine_.disk.parts, [&](const auto& each) {
    if (each.first != job || !is_needless(each.second.checkpoint)) return false;
    const Checkpoint& cut = each.second.checkpoint;
    log_line(fmt::format("job {}: a part of cut {}.{} goes", job, cut.attempt, cut.epoch));
    monitor_.on_erased(cut);
    return true;
  });
}

void PartKeeper::begin_attempt(const Order& order) {
  tokens_[order.submission.id] = order.token;
  erase(order.submission.id, [&](const Checkpoint& cut) {
    return cut != order.restore && cut != order.young && cut != order.pending;
  });
}

void PartKeeper::add(const std::string& job, const std::string& token, const Part& part) {
  if (tokens_[job] != token) throw Refusal("the attempt is over");
  if (std::ranges::count(of(job, part.checkpoint), part.domain, &Part::domain) == 0)
    machine_.disk.parts.emplace(job, part);
  monitor_.on_part(machine_, part);
}

void PartKeeper::collect(const std::string& job, const Signal& signal) {
  erase(job, [&](const Checkpoint& cut) { return !may_be_restored(cut.attempt, cut.epoch, signal); });
}

bool PartKeeper::give(const std::string& address, const Order& order, const Part& part) const try {
  network_.call(address, "copy", {{"job", order.submission.id}, {"attempt", order.token}, {"part", part}});
  return true;
} catch (const std::runtime_error&) {
  return false;
}

void PartKeeper::give_part(const Json& request) const {
  const std::vector<Part> parts = of(request.at("job"), request.at("checkpoint"));
  const auto part = std::ranges::find(parts, request.at("part").get<std::uint32_t>(), &Part::domain);
  if (part == parts.end()) throw Refusal("it has no such part");
  network_.call(request.at("address"), "copy",
                {{"job", request["job"]}, {"attempt", request.at("attempt")}, {"part", *part}});
}

Json PartKeeper::reread_parts(const Json& request) const {
  Json domains = Json::array();
  for (const Part& part : of(request.at("job"), request.at("checkpoint"))) domains.push_back(part.domain);
  return {{"parts", domains}};
}

}  // namespace troth::keeper::simulated
