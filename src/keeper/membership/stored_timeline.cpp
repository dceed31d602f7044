#include "keeper/membership/stored_timeline.hpp"

#include "control/records/board.hpp"

namespace troth::keeper {

namespace {

// Every keeper is sent them. What has lain unused through so many restarts of the catalog is done again.
constexpr std::size_t most_forebears = 1024;

// Null if there is no such record.
Json fields_of(const std::vector<catalog::Record>& records, const std::string& key) {
  const auto found = std::ranges::find(records, key, &catalog::Record::key);
  return found == records.end() ? Json() : Json::parse(found->value);
}

Moment present_moment(const std::vector<catalog::Record>& records) {
  const Json leader = fields_of(records, catalog::leader_key);
  return leader.is_null() ? Moment() : leader.get<Leader>().moment;
}

}  // namespace

Timeline read_timeline(const std::vector<catalog::Record>& records) {
  const std::string id = present_moment(records).timeline;
  const Json stored = fields_of(records, timeline_key);
  return !stored.is_null() && stored.at("id") == id ? stored.get<Timeline>() : Timeline{id, {}};
}

std::vector<catalog::Write> begin_timeline(const std::vector<catalog::Record>& records,
                                           catalog::Lapse lapse) {
  // As fields, since it may be another release's. If there is none, the first coordinator draws a timeline.
  Json leader = fields_of(records, catalog::leader_key);
  if (leader.is_null()) return {};
  const Moment last = present_moment(records);
  Timeline next{security::random_hex(8), {}};
  if (lapse == catalog::Lapse::possible) {
    next.forebears = read_timeline(records).forebears;
    next.forebears.push_back(last);
    if (next.forebears.size() > most_forebears) next.forebears.erase(next.forebears.begin());
  }
  leader["moment"] = Moment{next.id, last.writes};
  return {{catalog::leader_key, to_text(leader)}, {timeline_key, to_text(next)}};
}

}  // namespace troth::keeper
