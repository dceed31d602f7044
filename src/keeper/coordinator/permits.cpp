#include "keeper/coordinator/permits.hpp"

#include "folder/set_aside.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t most_permits_remembered = 10000;

Names subjects_of(const Json& request) {
  const std::string type = request.at("type");
  if (type == "hold" || type == "resume") return {board_key(job_prefix, JobName(request.at("job")).id)};
  if (type == "forget") return request.at("machines");
  if (type == "retire") return {request.at("machine").get<std::string>()};
  return {};
}

}  // namespace

Json Permits::check(const Json& request, Leadership& leadership) {
  const Names subjects = request.contains("permit") ? subjects_of(request) : Names();
  if (subjects.empty()) return nullptr;
  if (used_.size() > most_permits_remembered) {
    used_.clear();
    forgotten_ = leadership.next_stamp();
  }
  const Stamp permit = request["permit"];
  const auto is_overtaken = [&](const std::string& subject) { return permit <= used_[subject]; };
  if (permit.term != leadership.stamp.term || permit <= forgotten_ ||
      std::ranges::any_of(subjects, is_overtaken))
    return {{"permit", leadership.next_stamp()}};
  for (const std::string& subject : subjects) used_[subject] = permit;
  return nullptr;
}

}  // namespace troth::keeper
