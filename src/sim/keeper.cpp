#include "sim/keeper.hpp"

#include <fmt/format.h>

#include "launch/launch.hpp"
#include "sim/timeline.hpp"

namespace troth::sim {

using runtime::Epoch;

std::vector<runtime::Housekeeper::Options> Keeper::begin_attempt(const Members& members, Settled settled) {
  members_ = members;
  settled_ = std::move(settled);
  decided_through_ = 0;
  pending_.clear();
  requests_.clear();
  copying_.clear();
  copied_at_ = {};
  committed_epoch_.reset();
  salvage_answers_ = 0;
  wants_new_attempt_ = stopped_ = false;
  storage_.repair();
  remove_unlisted([](const std::string&) { return true; });

  std::vector<runtime::Housekeeper::Options> options(members.size());
  for (runtime::Housekeeper::Options& each : options) {
    each = {.restores = !committed_.empty(),
            .checkpoint_interval = settings_.checkpoint_interval,
            .surveys = settings_.surveys,
            .stealing = settings_.stealing};
  }
  if (committed_.empty()) return options;
  ++probes_[Probe::restores];
  std::vector<Part> loaded = committed_;
  for (std::uint32_t part = 0; part < loaded.size(); ++part) {
    const std::uint32_t loader = loader_of(part);
    // Only its maker has a salvaged part. But any choice must give the right result, so hostile runs vary it.
    const bool at_hand =
        settings_.uneven ? !dice_.one_in(4) : members_[loader].number == committed_by_[part].number;
    if (const auto newer = salvaged_.find(part); newer != salvaged_.end() && at_hand) {
      loaded[part] = newer->second;
      ++probes_[Probe::salvaged_parts];
    }
    const bool own = members_[loader].number == committed_by_[part].number;
    const bool spread = settings_.uneven && !own && dice_.one_in(2);
    const auto shares =
        static_cast<std::uint32_t>(spread ? 1 + dice_.below(std::min<std::size_t>(members.size(), 5)) : 1);
    if (shares > 1) ++probes_[Probe::spread_parts];
    for (std::uint32_t share = 0; share < shares; ++share)
      options[(loader + share) % members.size()].load({loaded[part].back(), share, shares}, own);
  }
  if (dice_.one_in(settings_.faults.damage_one_in)) {
    const Part& part = loaded[dice_.below(loaded.size())];
    storage_.damage(part[dice_.below(part.size())]);
  }
  return options;
}

// The machine that saved it. A lost machine's part is loaded by the one halfway round, which has its copy.
std::uint32_t Keeper::loader_of(std::uint32_t part) {
  if (!settings_.uneven || settings_.attrition) {
    for (const std::size_t saver : {std::size_t{part}, (part + committed_.size() / 2) % committed_.size()}) {
      const auto found = std::ranges::find(members_, committed_by_[saver].number, &Member::number);
      if (found != members_.end()) return static_cast<std::uint32_t>(found - members_.begin());
    }
  }
  return static_cast<std::uint32_t>(dice_.below(members_.size()));
}

void Keeper::remove_unlisted(const std::function<bool(const std::string&)>& among) {
  std::set<std::string> listed;
  for (const Part& part : committed_) listed.insert(part.begin(), part.end());
  for (const auto& [index, part] : salvaged_) listed.insert(part.begin(), part.end());
  storage_.remove_if([&](const std::string& name) { return among(name) && !listed.contains(name); });
}

std::optional<Epoch> Keeper::stop_attempt() {
  stopped_ = true;
  decided_through_ = std::numeric_limits<Epoch>::max();
  return committed_.empty() ? std::nullopt : committed_epoch_;
}

void Keeper::salvaged(runtime::DomainIndex domain, const std::vector<std::string>& files) {
  ++salvage_answers_;
  for (const std::string& name : files) probes_[Probe::saved_bytes] += storage_.seal(name);
  if (!files.empty()) salvaged_[domain] = files;
}

void Keeper::ended(Ending ending) {
  if (!ending_ && !stopped_) ending_ = std::move(ending);
}

void Keeper::stuck() {
  if (stopped_) return;
  ++probes_[Probe::stuck_machines];
  wants_new_attempt_ = true;
}

void Keeper::diverged(std::string_view evidence) {
  const std::string_view fickle = settings_.faults.fickle_task;
  if (fickle.empty() || evidence.find(fickle) == std::string_view::npos)
    violation(fmt::format("G4: {}", evidence));
  if (stopped_) return;
  ++probes_[Probe::divergences];
  wants_new_attempt_ = true;
  committed_.clear();
  salvaged_.clear();
}

void Keeper::groups_failed() {
  probes_[Probe::ungrouped] = 1;
  wants_new_attempt_ = true;
}

void Keeper::copy(runtime::DomainIndex domain, Epoch epoch, const std::string& file) {
  if (epoch <= decided_through_) return;
  const std::uint64_t bytes = storage_.seal(file);
  probes_[Probe::saved_bytes] += bytes;
  if (!settings_.copies_take_time || bytes == 0) return;
  const Instant now = Timeline::current().now();
  Copying& all = copying_.try_emplace(domain, Copying{now}).first->second;
  all.bytes += bytes;
  const auto time_for = [pace = static_cast<double>(launch::copy_pace(all.bytes))](std::uint64_t some) {
    return std::chrono::round<Duration>(static_cast<double>(some) / pace * 1s);
  };
  copied_at_ = std::max({copied_at_, all.began + time_for(all.bytes), now + time_for(bytes)});
}

void Keeper::saved(runtime::DomainIndex domain, Epoch epoch, const std::vector<std::string>& files) {
  if (epoch <= decided_through_) return;
  for (const std::string& name : files) {
    if (storage_.is_damaged(name)) ++probes_[Probe::damaged_files_saved];
    copy(domain, epoch, name);
  }
  pending_[domain] = files;
  if (dice_.one_in(std::uint64_t{settings_.faults.abandon_one_in} * members_.size()))
    return settle_later(epoch, false);
  if (pending_.size() == members_.size()) settle_later(epoch, true);
}

void Keeper::save_failed(Epoch epoch) {
  ++probes_[Probe::failed_saves];
  if (epoch > decided_through_) settle_later(epoch, false);
}

void Keeper::settle_later(Epoch epoch, bool commit) {
  decided_through_ = epoch;
  copying_.clear();
  Timeline& timeline = Timeline::current();
  std::vector<Part> parts;
  for (auto& [domain, part] : std::exchange(pending_, {})) parts.push_back(std::move(part));
  timeline.at(std::max(timeline.now(), copied_at_) + dice_.up_to(2 * settings_.commit_time),
              [this, epoch, commit, parts] {
                if (stopped_) return;
                ++probes_[commit ? Probe::commits : Probe::abandons];
                if (commit) {
                  committed_ = parts;
                  committed_by_ = members_;
                  committed_epoch_ = epoch;
                  salvaged_.clear();
                }
                // Other domains may still be writing an abandoned checkpoint, so only its reported files can
                // go.
                remove_unlisted([&](const std::string& name) {
                  return (commit && !name.ends_with(".spill")) ||
                         std::ranges::any_of(
                             parts, [&](const Part& part) { return std::ranges::count(part, name) != 0; });
                });
                settled_(epoch, commit);
              });
}

void Keeper::value_lost(std::string_view error) {
  if (!storage_.has_damage()) violation(fmt::format("G4: a sound value was not read back: {}", error));
  ++probes_[Probe::lost_values];
  wants_new_attempt_ = true;
}

void Keeper::restore_failed(const std::string& file, std::string_view error) {
  if (!storage_.is_damaged(file) && !settings_.faults.refuses_replays)
    violation(fmt::format("G4: sound file {} was refused: {}", file, error));
  ++probes_[Probe::refused_files];
  wants_new_attempt_ = true;
  // Its other copy is mostly sound. If not, the job starts again from its root.
  if (!dice_.one_in(3)) return;
  committed_.clear();
  salvaged_.clear();
}

}  // namespace troth::sim
