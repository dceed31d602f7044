#include "keeper/membership/stored_timeline.hpp"

#include "control/records/board.hpp"

namespace troth::keeper {

namespace {

// Every keeper is sent them. What has lain unused through so many restarts of the catalog is done again.
constexpr std::size_t most_forebears = 1024;
constexpr catalog::Timeout beginning_limit = std::chrono::seconds(20);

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

bool settle_timeline(catalog::Access& catalog, const Json& witnessed, catalog::Record& leadership,
                     std::vector<catalog::Record>& records) {
  if (catalog.has_run_on(!witnessed.is_null() && witnessed.at("id") == present_moment(records).timeline))
    return true;
  const std::vector<catalog::Write> writes = begin_timeline(records, catalog::Lapse::possible);
  const catalog::Outcome outcome =
      catalog.store().commit({{{leadership.key, leadership.version}}, writes}, beginning_limit);
  if (outcome.status != catalog::Status::ok) return false;
  for (const auto& [key, value] : writes) {
    const catalog::Record written{key, value.value(), outcome.version};
    if (key == leadership.key) leadership = written;
    const auto place = std::ranges::lower_bound(records, key, {}, &catalog::Record::key);
    if (place != records.end() && place->key == key) {
      *place = written;
    } else {
      records.insert(place, written);
    }
  }
  return true;
}

}  // namespace troth::keeper
