#include "keeper/coordinator/files/blob_replicator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "control/side_work.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t max_candidates = 8;
constexpr std::ptrdiff_t most_copied_at_once = 64;
constexpr Timeout call_timeout = 3s;
constexpr Duration copy_patience = 4s;

}  // namespace

void tell_each(const Leadership& leadership, const Names& machines, const std::string& type,
               const Json& request, const std::function<void(bool)>& then) {
  std::set<std::string> addresses;
  for (const std::string& name : machines) {
    if (const Roster::Entry* entry = leadership.roster.find(name))
      addresses.insert(entry->report.member.address);
  }
  const auto silent = std::make_shared<std::atomic<std::size_t>>(addresses.size());
  const std::shared_ptr<void> ending(nullptr, [silent, then](void*) { then(*silent == 0); });
  for (const std::string& address : addresses) {
    in_background([caller = leadership.machine.caller, address, type, request, silent, ending] {
      caller.call(address, type, request, call_timeout);
      --*silent;
    });
  }
}

BlobReplicator::BlobReplicator(Leadership& leadership, Charge charge)
    : leadership_(leadership), charge_(std::move(charge)), lifetime_(leadership.machine.loop) {}

// It changes whenever the machine's files may have: at a restart, which may be on any disk, or at damage.
std::string BlobReplicator::condition_of(const std::string& machine) const {
  const Roster::Entry* entry = leadership_.roster.find(machine);
  if (entry == nullptr || entry->state == "down") return "";
  return fmt::format("{}:{}", entry->report.member.boot, entry->report.damage);
}

bool BlobReplicator::is_confirmed(const std::string& machine) const {
  const auto found = conditions_.find(machine);
  return found != conditions_.end() && found->second == condition_of(machine) &&
         leadership_.roster.is_up(machine);
}

// A result is new until its job is done, so that the record then names both of its holders.
bool BlobReplicator::is_new() const {
  const auto stands = [this](const Copy& copy) { return is_confirmed(copy.machine); };
  return charge_.copies.empty() ||
         (charge_.is_result && !charge_.recorded && std::ranges::all_of(charge_.copies, stands));
}

// The last other machine may yet stay, so it gets a copy of all that is new for as long as it is up.
bool BlobReplicator::is_leaving(const std::string& machine) const {
  const Roster& roster = leadership_.roster;
  return roster.is_leaving(machine) && (!is_new() || roster.count_staying() > 1);
}

std::size_t BlobReplicator::machines_wanted() const {
  const Roster& roster = leadership_.roster;
  if (leadership_.several_machines() || roster.has_lingering()) return 2;
  // One that is down still counts until it has been let go, since its retirement may be given up.
  const std::size_t unreleased = roster.entries().size() - roster.entries().count(roster.departing());
  return is_new() && std::max(roster.count_up(), unreleased) > 1 ? 2 : 1;
}

HostCensus BlobReplicator::take_census() const {
  HostCensus census;
  for (const auto& [name, entry] : leadership_.roster.entries()) census.add(entry.report.member);
  return census;
}

bool BlobReplicator::secure() const {
  const auto counts = [&](const auto& holder) {
    return is_confirmed(holder.first) && !is_leaving(holder.first);
  };
  return complete_ && std::ranges::all_of(conditions_, counts) &&
         (conditions_.size() > 1 || machines_wanted() == 1);
}

Names BlobReplicator::confirmed() const {
  Names names;
  for (const auto& [name, condition] : conditions_) {
    if (is_confirmed(name)) names.push_back(name);
  }
  return names;
}

bool BlobReplicator::update(std::vector<Copy>& copies, Names& lacking, bool with_paths) const {
  std::vector<Copy> own;
  for (const Copy& copy : charge_.copies) own.push_back(with_paths ? copy : Copy{copy.machine});
  if (own == copies ? lacking == charge_.lacking : !secure()) return false;
  copies = std::move(own);
  lacking = charge_.lacking;
  return true;
}

void BlobReplicator::reread() {
  if (!std::exchange(must_reread_, true)) retry_at_ = {};
}

void BlobReplicator::list_need(Account& account, Need need) {
  const Roster& roster = leadership_.roster;
  const Names own = machines_of(charge_.copies);
  const bool is_recorded = need.is_settled || need.holders == own;
  std::ranges::copy(own.empty() ? charge_.hints : own, std::back_inserter(need.holders));
  for (const auto& [name, condition] : conditions_) need.holders.push_back(name);
  need.holders.insert(need.holders.end(), relieved_.begin(), relieved_.end());
  // A catalog that has gone back names the holders of its time, which is found out only by asking them.
  if (judged_version_ == 0 && !own.empty() && !account.are_dead()) {
    std::ranges::copy_if(account.machines(), std::back_inserter(need.holders), [&](const std::string& name) {
      return roster.is_up(name) && roster.find(name)->report.keeps_files;
    });
  }
  // A try that is under way may have made a copy on any of its candidates.
  if (try_ && !account.are_dead()) {
    for (const Candidate& candidate : try_->candidates) need.holders.push_back(candidate.member.name);
  }
  // The next try asks those that leave. One that fails for another reason, as a full disk, shows nothing of
  // them.
  if (charge_.recorded && out_of_reach() && (judged_version_ != roster.version() || !is_found_nowhere_) &&
      !account.are_dead())
    std::ranges::copy(account.machines(), std::back_inserter(need.holders));
  if (charge_.recorded && out_of_reach() && account.are_dead())
    std::ranges::set_intersection(account.machines(), roster.unheard(), std::back_inserter(need.holders));
  if (!account.concerns(need.holders)) return;
  need.detail = problem_;
  need.checked = confirmed();
  need.may_spread = judged_version_ != roster.version();
  // The last other machine goes on sharing files until the one that stays has read them and taken them over.
  const bool is_sharing = account.parting() == Parting::retire && account.concerns(need.checked);
  need.is_settled = is_recorded && secure() && !is_sharing;
  // One that has restarted since may have its files back, and so may one that is to be forgotten, if its disk
  // was only unmounted. One that is retiring has had its look.
  std::ranges::copy_if(charge_.lacking, std::back_inserter(need.lacking), [&](const std::string& name) {
    return (account.parting() != Parting::forget || roster.is_retiring(name) || roster.departing() == name) &&
           (judged_version_ == roster.version() || condition_of(name).empty());
  });
  // The copy that is left may be the only one.
  need.is_being_checked =
      account.parting() == Parting::forget && (must_reread_ || reread_version_ != roster.version());
  if (need.is_being_checked) reread();
  account.enter(need);
}

bool BlobReplicator::is_copying() const {
  return busy() && (problem_.empty() || now() > try_->began + max_candidates * call_timeout);
}

// A try takes only the first few as sources.
void BlobReplicator::hint(const std::string& machine) {
  if (std::erase(charge_.hints, machine) == 0) retry_at_ = {};
  charge_.hints.insert(charge_.hints.begin(), machine);
}

bool BlobReplicator::absorb(const BlobReplicator& other) {
  if (busy() || !secure() || !other.secure() || conditions_ != other.conditions_) return false;
  charge_.blobs.insert(charge_.blobs.end(), other.charge_.blobs.begin(), other.charge_.blobs.end());
  read_at_ = other.read_at_;
  return true;
}

void BlobReplicator::note_recorded(Action then) {
  charge_.recorded = true;
  unmark();
  on_unmarked_ = std::move(then);
  if (unmarkings_ == 0 && on_unmarked_) std::exchange(on_unmarked_, {})();
}

// Any later try removes the marks too.
void BlobReplicator::unmark() {
  Json request{{"job", charge_.job}, {"life", charge_.life}};
  if (charge_.is_result) request["blobs"] = charge_.blobs;
  ++unmarkings_;
  tell_each(leadership_, machines_of(charge_.copies), charge_.is_result ? "note_done" : "note_accepted",
            request, lifetime_.bind([this](bool all_heard) {
              complete_ = complete_ && all_heard;
              if (--unmarkings_ == 0 && on_unmarked_) std::exchange(on_unmarked_, {})();
              leadership_.wake();
            }));
}

void BlobReplicator::doubt(Names hints) {
  complete_ = false;
  charge_.hints = std::move(hints);
  for (const auto& [name, condition] : std::exchange(conditions_, {})) hint(name);
  retry_at_ = {};
}

std::vector<BlobReplicator::Candidate> BlobReplicator::candidates(const Names& having) const {
  const Roster& roster = leadership_.roster;
  const auto takes_none = [&](const std::string& name) { return !roster.is_up(name) || is_leaving(name); };
  Names names = having;
  std::erase_if(names, takes_none);
  // A few machines are all in touch anyway, and should each have their share of even a few jobs.
  const std::size_t place = roster.entries().size() <= max_candidates
                                ? std::hash<std::string>()(charge_.job)
                                : leadership_.rota.place_for(charge_.job, charge_.blobs);
  // Each try that fails goes on to other machines, and in the end to worse ones.
  Names others = spare_order(names.empty() ? "" : names.front(), roster.locations(), place);
  for (std::size_t step = 0, most = names.size() + max_candidates;
       step < others.size() && (must_ask_all_ || names.size() < most); ++step) {
    std::string& name = others[(turn_ + step) % others.size()];
    if (!takes_none(name) && std::ranges::count(having, name) == 0) names.push_back(std::move(name));
  }

  std::vector<Candidate> result;
  for (const std::string& name : names) {
    Candidate candidate{leadership_.roster.find(name)->report.member, condition_of(name)};
    for (const auto& [other, entry] : leadership_.roster.entries()) {
      if (other == name) break;
      candidate.first_node += entry.report.member.nodes;
    }
    result.push_back(std::move(candidate));
  }
  return result;
}

// Copies end up in one failure domain while the others are away, or before machines have labels.
bool BlobReplicator::should_spread() {
  const Roster& roster = leadership_.roster;
  if (std::exchange(spread_version_, roster.version()) == roster.version() ||
      tried_version_ == roster.version() || roster.count_failure_domains() < 2)
    return false;
  return is_in_one_domain();
}

bool BlobReplicator::is_in_one_domain() const {
  std::set<std::string> labels;
  for (const auto& [name, condition] : conditions_) {
    if (const Roster::Entry* const entry = leadership_.roster.find(name))
      labels.insert(entry->report.member.failure_domain);
  }
  return labels.size() == 1;
}

// The account may want such a machine to stay, with its copy, until another domain has one.
void BlobReplicator::note_relieved() {
  if (!secure() || !is_in_one_domain()) return relieved_.clear();
  const auto label_of = [this](const std::string& name) {
    return leadership_.roster.find(name)->report.member.failure_domain;
  };
  for (const Copy& copy : charge_.copies) {
    if (leadership_.roster.is_up(copy.machine) && is_leaving(copy.machine) &&
        label_of(copy.machine) != label_of(conditions_.begin()->first))
      relieved_.insert(copy.machine);
  }
}

// A very thin link still carries heartbeats, and keeps a call alive for as long as the copy takes.
void BlobReplicator::watch_try() {
  if (!try_ || try_->candidates.empty()) return;
  const std::string name = try_->candidates.at(try_->asking).member.name;
  if (condition_of(name).empty()) {
    log_line(fmt::format("job {}: its files are no longer being copied to {}", charge_.job, name));
    std::exchange(try_, nullptr)->abandoned = true;
  } else if (now() > try_->examined_at + copy_patience + 10 * leadership_.tree.allowance()) {
    try_->examined_at = now();
    leadership_.roster.examine(name);
  }
}

void BlobReplicator::advance() {
  watch_try();
  if (refuses_ || busy() || (secure() && !must_reread_ && !should_spread()) ||
      (now() < retry_at_ && tried_version_ == leadership_.roster.version()))
    return;
  Names known;
  for (const Copy& copy : charge_.copies) known.push_back(copy.machine);
  if (known.empty() && charge_.is_result) known = charge_.hints;
  // A holder that is only slow to report would otherwise be replaced.
  if (std::ranges::any_of(known, [&](const std::string& name) {
        return !condition_of(name).empty() && !leadership_.roster.is_up(name);
      }))
    return;
  known.insert(known.end(), charge_.hints.begin(), charge_.hints.end());
  for (const auto& [name, entry] : leadership_.roster.entries()) {
    if (is_leaving(name)) known.push_back(name);
  }
  Names having;
  Names sources;
  for (const std::string& name : known) {
    // A search finds a copy on a leaving machine only if that is a source.
    const bool has_room = having.size() < max_candidates || (out_of_reach() && is_leaving(name));
    if (!has_room || !leadership_.roster.is_up(name) || std::ranges::count(having, name) > 0) continue;
    having.push_back(name);
    sources.push_back(leadership_.roster.find(name)->report.member.address);
  }
  const std::size_t wanted = machines_wanted();
  const bool is_last_copy = wanted == 1 && std::ranges::any_of(charge_.copies, [this](const Copy& copy) {
                              return is_leaving(copy.machine);
                            });
  std::vector<Blob> unrecorded;
  std::ranges::copy_if(charge_.blobs, std::back_inserter(unrecorded), [this](const Blob& blob) {
    return charge_.unrecorded && charge_.unrecorded->contains(blob.hash);
  });
  const KeepRequest request{.job = charge_.job,
                            .life = charge_.life,
                            .blobs = charge_.blobs,
                            .sources = sources,
                            .timeline = leadership_.ledger.moment().timeline,
                            .stamp = leadership_.next_stamp(),
                            .copies = charge_.is_result && wanted == 1 ? 2U : 1U,
                            .is_result = charge_.is_result,
                            .provisional = charge_.is_result && !charge_.recorded,
                            .was_confirmed = leadership_.was_confirmed(charge_.blobs.front().hash),
                            .accepted = charge_.is_result || charge_.recorded,
                            .unrecorded = unrecorded,
                            .reread = must_reread_ || is_last_copy};
  try_ = std::make_shared<Try>();
  try_->candidates = candidates(having);
  try_->sources = having;
  const HostCensus census = take_census();
  try_->has_one_kernel = census.has_one_kernel();
  if (!census.is_one_machine()) try_->disks = leadership_.disks;
  try_->asks_all = must_ask_all_ || leadership_.roster.count_up() <= max_candidates;
  try_->has_met_all = leadership_.roster.any_suspect().empty();
  try_->arrivals = leadership_.roster.arrivals();
  try_->rereads = must_reread_;
  try_->marks = !charge_.recorded;
  try_->keeps_together = charge_.recorded
                             ? charge_.is_result && charge_.copies.empty()
                             : !charge_.is_result || charge_.blobs.front().bytes >= least_overlapped_bytes;
  tried_version_ = leadership_.roster.version();
  const auto doubt_sources = lifetime_.bind([this, having] {
    for (const std::string& name : having) leadership_.roster.examine(name);
  });
  const auto then = lifetime_.bind([this, wanted, progress = try_](const Outcome& outcome) {
    if (!progress->abandoned) on_outcome(outcome, wanted);
  });
  in_background([caller = leadership_.machine.caller, progress = try_, request, wanted, doubt_sources, then] {
    then(place(caller, *progress, request, wanted, doubt_sources));
  });
}

// A new job's files, new letters and a large result can go to the first two candidates at once.
bool BlobReplicator::may_keep_together(const Caller& caller, const Try& progress, std::size_t wanted) {
  if (!progress.keeps_together || wanted < 2 || progress.candidates.size() < 2) return false;
  try {
    return !progress.disks ||
           progress.disks->compare(caller, progress.candidates[0].member, progress.candidates[1].member) ==
               DiskPairs::Kinship::none;
  } catch (const std::runtime_error&) {
    return false;
  }
}

BlobReplicator::Outcome BlobReplicator::place(const Caller& caller, Try& progress, const KeepRequest& request,
                                              std::size_t wanted, const Action& doubt_sources) {
  Outcome outcome{.problem = "no second machine is up"};
  std::vector<Member> holders;
  std::string lost_hash;
  std::vector<std::size_t> order(progress.candidates.size());
  std::set<std::size_t> last_resorts;
  std::iota(order.begin(), order.end(), 0);
  const auto keep_on = [&](const Candidate& candidate) {
    return caller.call(candidate.member.address, "keep", request, call_timeout);
  };
  std::unique_ptr<SideWork> second_answer;
  for (std::size_t turn = 0; turn < order.size() && !progress.abandoned; ++turn) {
    const Candidate& candidate = progress.candidates[progress.asking = order[turn]];
    if (!holders.empty() && turn < progress.candidates.size() &&
        holders.front().failure_domain == candidate.member.failure_domain) {
      order.push_back(progress.asking);
      continue;
    }
    try {
      using enum DiskPairs::Kinship;
      const bool is_compared = progress.disks && !holders.empty() && !last_resorts.contains(order[turn]);
      if (const auto kinship =
              is_compared ? progress.disks->compare(caller, holders.front(), candidate.member) : none;
          kinship != none) {
        // Even where the user allows it, it comes after all the others.
        if ((kinship == likely && progress.has_one_kernel) || holders.front().one_disk ||
            candidate.member.one_disk) {
          last_resorts.insert(progress.asking);
          order.push_back(progress.asking);
        } else {
          outcome.sharing = describe_sharing(holders.front(), candidate.member, kinship);
        }
        continue;
      }
      if (turn == 0 && may_keep_together(caller, progress, wanted))
        second_answer = std::make_unique<SideWork>([&] { return keep_on(progress.candidates[1]); });
      const Json answer = order[turn] == 1 && second_answer ? std::exchange(second_answer, nullptr)->get()
                                                            : keep_on(candidate);
      if (auto missing = answer.value("missing", std::set<std::string>());
          !missing.empty() && (outcome.missing.empty() || missing.size() < outcome.missing.size()))
        outcome.missing = std::move(missing);
      if (answer.contains("unreached")) {
        // A source that takes no new connections still answers the coordinator, on an old one.
        doubt_sources();
        throw Refusal(answer["unreached"].get<std::string>());
      }
      lost_hash = answer.value("no_copy", lost_hash);
      if (answer.contains("no_copy")) {
        outcome.lacking.push_back(candidate.member.name);
        continue;
      }
      for (std::uint32_t node = candidate.first_node; const Json& path : answer.at("paths")) {
        outcome.copies.push_back({candidate.member.name, node++, path});
      }
      if (answer.contains("shortfall"))
        outcome.shortfall = fmt::format("{}: {}", candidate.member.name, answer.value("shortfall", ""));
      outcome.conditions[candidate.member.name] = candidate.condition;
      holders.push_back(candidate.member);
      if (holders.size() == wanted) break;
    } catch (const std::exception& error) {
      outcome.problem = fmt::format("{}: {}", candidate.member.name, error.what());
      outcome.all_answered = false;
      if (dynamic_cast<const NetworkError*>(&error) != nullptr)
        outcome.silent.push_back(candidate.member.name);
    }
  }
  if (holders.size() == wanted || !outcome.all_answered) outcome.sharing.clear();
  if (!outcome.sharing.empty()) outcome.problem = outcome.sharing;
  try {
    if (holders.size() > 1 && request.provisional &&
        !caller.call(holders.front().address, "keep", request, call_timeout).contains("paths"))
      throw std::runtime_error(holders.front().name + " has lost its copy");
    // The first may have died while the second was syncing.
    if (holders.size() > 1 &&
        caller.call(holders.front().address, "ping", Json::object(), call_timeout).at("boot") !=
            holders.front().boot)
      throw std::runtime_error(holders.front().name + " has restarted");
  } catch (const std::exception& error) {
    outcome.problem = error.what();
    outcome.conditions.erase(outcome.copies.front().machine);
  }
  if (holders.empty() && !lost_hash.empty()) outcome.problem = "no machine that is up has a copy";
  if (holders.empty() && outcome.all_answered) outcome.lost_hash = lost_hash;
  if (!holders.empty()) outcome.missing.clear();
  return outcome;
}

void BlobReplicator::note_lacking(const Outcome& outcome, const Try& ended) {
  // Letters do not need each other, as inputs do.
  const bool has_some = charge_.is_result && !missing_.empty() && missing_.size() < charge_.blobs.size();
  Names lacking;
  for (const Copy& copy : has_some ? std::vector<Copy>() : charge_.copies) {
    const auto lists = [&](const Names& names) { return std::ranges::count(names, copy.machine) > 0; };
    // A machine that is leaving is asked only as a source.
    const bool lacks = lists(outcome.lacking) || (!outcome.lost_hash.empty() && lists(ended.sources));
    if (!conditions_.contains(copy.machine) && (lacks || lists(charge_.lacking)))
      lacking.push_back(copy.machine);
  }
  charge_.lacking = std::move(lacking);
}

void BlobReplicator::on_outcome(const Outcome& outcome, std::size_t wanted) {
  const std::shared_ptr<Try> ended = std::exchange(try_, nullptr);
  if (ended->rereads) {
    must_reread_ = false;
    reread_version_ = tried_version_;
  }
  if (ended->rereads || charge_.copies.empty()) read_at_ = now();
  judged_version_ = tried_version_;
  missing_ = outcome.missing;
  is_found_nowhere_ = !outcome.lacking.empty();
  for (const std::string& name : outcome.silent) leadership_.roster.examine(name);
  out_of_reach_since_ =
      outcome.copies.empty() ? std::optional(out_of_reach_since_.value_or(now())) : std::nullopt;
  const bool may_return = std::ranges::any_of(charge_.copies, [&](const Copy& copy) {
    return leadership_.roster.find(copy.machine) != nullptr && !leadership_.roster.is_up(copy.machine);
  });
  // A catalog that has gone back names the holders of its time, so any machine may have the files.
  if (ended->asks_all && ended->has_met_all && outcome.silent.empty()) searched_at_ = ended->arrivals;
  if (!outcome.copies.empty()) searched_at_.reset();
  const bool must_search =
      charge_.recorded && !outcome.lost_hash.empty() && !may_return && searched_at_ != ended->arrivals;
  lost_hash_ =
      may_return || must_search || tried_version_ != leadership_.roster.version() ? "" : outcome.lost_hash;
  conditions_ = outcome.conditions;
  const std::string shortfall = wanted > 1 ? leadership_.catalog_shortfall() : outcome.shortfall;
  complete_ = conditions_.size() == wanted && shortfall.empty();
  if (complete_) {
    note_relieved();
    charge_.copies = outcome.copies;
    problem_.clear();
    retry_at_ = {};
  } else {
    for (const Copy& copy : outcome.copies) hint(copy.machine);
    problem_ = conditions_.size() == wanted ? shortfall : outcome.problem;
    turn_ += max_candidates;
    retry_at_ = now() + (lost_hash_.empty() || must_reread_ ? 1s : 30s);
  }
  // Otherwise only a job that is being submitted or finished is worth a call to each machine of a large
  // cluster.
  must_ask_all_ = must_search || (!outcome.sharing.empty() && !charge_.recorded);
  if (!outcome.sharing.empty() && ended->asks_all) {
    const Roster& roster = leadership_.roster;
    refuses_ = !charge_.recorded && !charge_.is_result && roster.count_up() == roster.entries().size() &&
               tried_version_ == roster.version();
    if (charge_.recorded && !must_reread_) retry_at_ = now() + 30s;
  }
  note_lacking(outcome, *ended);
  if (ended->marks && charge_.recorded) unmark();
  leadership_.wake();
}

void BlobReplicator::list_kept(const std::string& machine, const Names& recorded, Names& names) const {
  // The last other machine may yet stay. And the catalog must never name a copy that has been released.
  if (!busy() && secure() && conditions_.size() > 1 && !conditions_.contains(machine) &&
      !relieved_.contains(machine) && std::ranges::count(recorded, machine) == 0)
    return;
  for (const Blob& blob : charge_.blobs) names.push_back(kept_name(charge_.job, blob));
}

void advance_some(const std::vector<BlobReplicator*>& replicators) {
  std::ptrdiff_t busy = std::ranges::count_if(replicators, &BlobReplicator::busy);
  for (BlobReplicator* const each : replicators) {
    const bool was_busy = each->busy();
    if (was_busy || busy < most_copied_at_once) each->advance();
    if (!was_busy && each->busy()) ++busy;
  }
}

}  // namespace troth::keeper
