#include "catalog/site_catalog.hpp"

#include <fmt/format.h>

#include <regex>
#include <thread>

#include "base/text.hpp"
#include "base/whole_file.hpp"
#include "catalog/etcd_login.hpp"
#include "catalog/etcd_version.hpp"

namespace troth::catalog {
namespace {

constexpr std::string_view progress_prefix = "progress/";
constexpr std::string_view bookkeeping_prefix = "progress";  // of those, and of the next
constexpr const char* doubts_key = "progress-doubted";
constexpr Duration site_override_limit = 2s;
constexpr Duration write_back_limit = 30s;  // for each step
constexpr Duration version_limit = 300ms;   // which an endpoint that is silent costs once
constexpr Duration run_watch_period = 1s;   // less than a successor and a restore take together
constexpr Duration unfit_pause = 200ms;
constexpr Duration repeated_failure_pause = 10min;

std::vector<std::string> parse_endpoints(const std::vector<std::string>& urls) {
  static const std::regex form("https://([A-Za-z0-9._-]{1,255}:[0-9]{1,5})/?");
  std::vector<std::string> endpoints;
  for (const std::string& url : urls) {
    std::smatch parts;
    if (!std::regex_match(url, parts, form))
      throw std::runtime_error(
          fmt::format("etcd's endpoint \"{}\" is not of the form https://host:port", url));
    endpoints.push_back(parts[1]);
  }
  return endpoints;
}

std::string describe_failure(const std::string& failure) {
  const std::string advice = advice_on_roles(failure);
  return "the site's etcd does not answer: " + (advice.empty() ? std::string(clip(failure, 200)) : advice);
}

Version version_base(std::uint64_t epoch) { return epoch << 48U; }

bool is_mark(const Record& record) { return record.key.starts_with(progress_prefix); }

bool is_bookkeeping(const Record& record) { return record.key.starts_with(bookkeeping_prefix); }

std::string root_of(const security::Credentials& credentials) { return "/troth/" + credentials.cluster_id(); }

// The function may be called from any thread, and logs each reason only now and then.
std::function<void(const std::string&)> failure_logger(const Options& options) {
  struct Logged {
    std::mutex mutex;
    std::map<std::string, Instant> when;
  };
  return [log = options.log, logged = std::make_shared<Logged>()](const std::string& failure) {
    const std::scoped_lock lock(logged->mutex);
    std::erase_if(logged->when,
                  [](const auto& each) { return now() > each.second + repeated_failure_pause; });
    if (logged->when.try_emplace(failure, now()).second) log(describe_failure(failure));
  };
}

EtcdStore::Place site_place(const security::Credentials& credentials, const Options& options,
                            const std::string& user, std::function<EtcdStore::Guard()> guard,
                            std::function<void()> on_failure) {
  const std::string root = root_of(credentials);
  return {.records = root + "/records/",
          .receipts = fmt::format("{}/receipts/{}/{}", root, options.machine, user),
          .echo_of = [root](const std::string& key) { return root + "/echoes" + key.substr(root.size()); },
          .guard = std::move(guard),
          .endpoints = [endpoints = parse_endpoints(options.site_etcd.endpoints)](bool) { return endpoints; },
          .may_be_bare = true,
          .log = options.log,
          .doubts_absence = true,
          .on_failure =
              [log = failure_logger(options), then = std::move(on_failure)](const std::string& failure) {
                log(failure);
                then();
              }};
}

}  // namespace

SiteSurvey survey_site(Network& network, const std::vector<std::string>& urls, Instant deadline) {
  std::vector<Request> requests;
  for (const std::string& endpoint : parse_endpoints(urls))
    requests.push_back({endpoint, "/v3/maintenance/status", "{}"});
  SiteSurvey survey;
  bool answered = false;
  for (const Reply& reply : network.call(std::move(requests), deadline)) {
    const json status = json::parse(reply.body, nullptr, false);
    // Only versions far later than those that are refused ask for a role here.
    answered = answered || lacks_role(reply.body);
    if (!reply.ok || !status.is_object()) {
      survey.silence = describe_failure(reply.body);
      continue;
    }
    answered = true;
    if (const std::string objection = objection_to_etcd(status.value("version", "")); !objection.empty())
      survey.objection = "the site's " + objection;
  }
  if (answered) survey.silence.clear();
  return survey;
}

std::string try_site_login(Network& network, const std::vector<std::string>& urls, Instant deadline) {
  std::vector<Request> requests;
  for (const std::string& endpoint : parse_endpoints(urls))
    requests.push_back({endpoint, "/v3/kv/range", R"({"key": "L3Ryb3RoLw=="})"});  // which is /troth/
  for (const Reply& reply : network.call(std::move(requests), deadline)) {
    // Its role may be for one cluster's keys alone.
    if (!reply.ok && !(network.has_login() && lacks_role(reply.body)) && !advice_on_roles(reply.body).empty())
      return describe_failure(reply.body);
  }
  return "";
}

SiteCatalog::SiteCatalog(const security::Credentials& credentials, const Options& options, Network& network)
    : options_(options),
      network_(network),
      file_(options.dir / ("site-" + credentials.cluster_id()), credentials.cluster_id()),
      unchecked_(network,
                 site_place(credentials, options, "unchecked-", {}, [this] { renew_certificates(); })),
      checked_(network, site_place(
                            credentials, options, "",
                            [this, root = root_of(credentials)] {
                              const std::scoped_lock lock(mutex_);
                              return EtcdStore::Guard{{root + "/records/" + mark_.key(), mark_.version},
                                                      Write{root + "/records/" + doubts_key, doubts_}};
                            },
                            [this] { renew_certificates(); })),
      saved_(file_.load().value_or(Mark{})),
      mark_(saved_.get<Mark>()),
      heard_(saved_.value("heard", Mark{})) {}

void SiteCatalog::renew_certificates() {
  const auto& site = options_.site_etcd;
  const std::scoped_lock lock(renewing_mutex_);
  try {
    std::string present = read_whole_file(site.authority) + read_whole_file(site.client.certificate);
    if (present == certificates_) return;
    network_.call_with(keeper::Tls(site.authority, site.client));
    certificates_ = std::move(present);
  } catch (const std::runtime_error&) {
    return;  // they are being replaced one by one, and the next failure looks again
  }
}

SiteCatalog::Mark SiteCatalog::mark() const {
  const std::scoped_lock lock(mutex_);
  return mark_;
}

void SiteCatalog::raise(const Mark& mark) {
  std::unique_lock between_writes(epoch_mutex_, std::defer_lock);
  if (mark.epoch > this->mark().epoch) between_writes.lock();
  const std::scoped_lock lock(mutex_);
  if (mark.order() > mark_.order()) mark_ = mark;
}

void SiteCatalog::save() {
  const std::scoped_lock lock(saving_mutex_);
  const Progress known = known_marks();
  json newest = known.front();
  if (known.back().version != absent) newest["heard"] = known.back();
  if (newest == saved_) return;
  try {
    make_durable_folder(options_.dir);
    file_.save(newest);
    saved_ = newest;
  } catch (const std::system_error&) {
    return;  // a full disk must not stop the catalog, and the other keepers have the mark too
  }
}

std::string SiteCatalog::Mark::key() const { return fmt::format("{}{}/{}", progress_prefix, epoch, writer); }

SiteCatalog::Progress SiteCatalog::progress_in(const std::vector<Record>& marks) {
  Progress progress;
  for (const Record& record : marks) {
    if (!is_mark(record)) continue;
    progress.push_back({std::stoull(record.key.substr(progress_prefix.size())), record.version,
                        record.key.substr(record.key.rfind('/') + 1)});
  }
  std::ranges::sort(progress, std::greater(), &Mark::order);
  return progress;
}

std::optional<SiteCatalog::Progress> SiteCatalog::read_progress(Progress& marks, Instant deadline) {
  std::optional<Progress> progress;
  for (std::size_t left = options_.site_etcd.endpoints.size(); left > 0; --left) {
    if (progress) unchecked_.try_another();
    const Listing listing = unchecked_.read(std::string(bookkeeping_prefix), true,
                                            progress ? now() + site_override_limit : deadline);
    if (listing.status != Status::ok) return std::nullopt;
    progress = progress_in(listing.records);
    std::optional<std::string> doubts;
    if (const auto found = std::ranges::find(listing.records, doubts_key, &Record::key);
        found != listing.records.end()) {
      doubts = found->value;
      std::ranges::copy(json::parse(found->value).get<Progress>(), std::back_inserter(marks));
    }
    const std::scoped_lock lock(mutex_);
    doubts_ = std::move(doubts);
    if (!has_lost_writes(*progress, marks)) break;
  }
  return progress;
}

void SiteCatalog::spread_doubt(const Progress& progress, const Progress& marks, Instant deadline) {
  std::map<std::string, Mark> latest;
  for (const Mark& each : marks) {
    if (has_lost_writes(progress, {each}) && latest[each.key()].version < each.version)
      latest[each.key()] = each;
  }
  json doubts = json::array();
  for (const auto& [key, each] : latest) doubts.push_back(each);
  if (const std::scoped_lock lock(mutex_); doubts_ == doubts.dump()) return;
  // A damaged member would judge a condition unlike the others. Whoever is overwritten writes again.
  (void)unchecked_.write({{}, {{doubts_key, doubts.dump()}}}, deadline);
}

std::string SiteCatalog::doubt_loss(const std::function<bool(const Progress&)>& shows_it) {
  const EtcdStore::Poll poll =
      unchecked_.poll_members(std::string(progress_prefix), now() + site_override_limit);
  const std::size_t witnesses = std::ranges::count_if(
      poll.listings, [&](const auto& each) { return shows_it(progress_in(each.second)); });
  if (poll.members == 0) return "the site's etcd seems to lack writes, and does not say which members it has";
  if (2 * witnesses > poll.members) return "";
  return fmt::format(
      "the site's etcd seems to lack writes, but only {} of its {} members show that, and may be damaged; "
      "name "
      "every member in --etcd-endpoints, and see that they answer",
      witnesses, poll.members);
}

bool SiteCatalog::has_lost_writes(const Progress& progress, const Progress& marks) {
  const auto lacks = [&](const Mark& known) {
    return known.version != absent && std::ranges::none_of(progress, [&](const Mark& found) {
             return found.epoch > known.epoch ||
                    (found.key() == known.key() && found.version >= known.version);
           });
  };
  return std::ranges::any_of(marks, lacks);
}

SiteCatalog::Progress SiteCatalog::known_marks() const {
  const std::scoped_lock lock(mutex_);
  return {mark_, heard_};
}

std::string SiteCatalog::next_epoch_key(const Progress& progress, const Progress& marks) const {
  std::uint64_t epoch = 0;
  for (const Progress& some : {progress, marks, known_marks()}) {
    for (const Mark& each : some) epoch = std::max(epoch, each.epoch);
  }
  return Mark{epoch + 1, absent, writer_}.key();
}

void SiteCatalog::disown(const Progress& progress, Instant deadline) {
  Transaction erasure;
  for (const Mark& found : progress) {
    if (erasure.writes.size() == max_transaction_keys) break;
    erasure.writes.push_back({found.key(), std::nullopt});
  }
  if (erasure.writes.empty()) return;
  // It must not land in the etcd that has lost nothing, should that return just now.
  erasure.conditions = {{progress.front().key(), progress.front().version}};
  (void)unchecked_.write(erasure, deadline);
}

void SiteCatalog::vouch_for(const std::vector<Record>& records, Canvass canvass) {
  const std::scoped_lock lock(vouching_mutex_);
  vouched_ = {};
  for (const Record& record : records) {
    vouched_.records[record.key] = record;
    vouched_.version = std::max(vouched_.version, record.version);
  }
  tally_ = RecordSum(records);
  canvass_ = std::move(canvass);
  run_.reset();
}

bool SiteCatalog::has_run_on() {
  const Instant deadline = now() + write_back_limit;
  Listing marks = checked_.read(std::string(progress_prefix), true, deadline);
  // Asked last, so that it covers all that has been read.
  const std::optional<EtcdRun> run = checked_.read_run(deadline);
  const std::scoped_lock lock(vouching_mutex_);
  run_ = run;
  run_read_at_ = now();
  std::erase_if(marks.records, [](const Record& each) { return each.value.empty(); });
  if (!run || marks.records.empty()) return false;
  return run->continues(json::parse(std::ranges::max(marks.records, {}, &Record::version).value));
}

bool SiteCatalog::watch_run(Instant deadline) {
  const std::scoped_lock lock(vouching_mutex_);
  const auto has_lost_follower = [this] { return canvass_.last_loss() >= run_read_at_; };
  if (!canvass_ || (run_ && now() < run_read_at_ + run_watch_period && !has_lost_follower())) return true;
  const Instant asked_at = now();
  const std::optional<EtcdRun> run = checked_.read_run(deadline);
  if (!run) return false;
  if (run_ && run->breaks_with(*run_) && (!is_last_writer(Whom::followers) || has_lost_follower()))
    throw std::runtime_error("the site's etcd may have been restored while another keeper coordinated");
  if (!run_ || run->index != 0 || run->breaks_with(*run_)) run_ = run;
  run_read_at_ = asked_at;
  return true;
}

bool SiteCatalog::is_last_writer(Whom whom) const {
  std::optional<std::vector<std::string>> all = canvass_ ? canvass_.ask(whom) : std::nullopt;
  if (!all) return false;
  all->push_back(news());
  // A mark that is in doubt may be from another branch of the etcd's history, however low it is.
  return std::ranges::all_of(*all, [this](const std::string& text) {
    const json news = json::parse(text);
    return news.at("writer") == writer_ && news.at("latest_writer") == writer_;
  });
}

bool SiteCatalog::write_back(const Progress& progress, const Progress& marks) {
  const std::unique_lock lock(vouching_mutex_, std::try_to_lock);
  if (!lock || !is_last_writer(Whom::machines)) return false;
  Listing found = unchecked_.read("", true, now() + write_back_limit);
  for (const Record& record : found.records) {
    if (is_mark(record) && std::ranges::count(progress, record.version, &Mark::version) == 0)
      return false;  // another has written
  }
  std::erase_if(found.records, is_bookkeeping);
  // With nothing in common, not even the cluster's id, it is no snapshot of this catalog.
  const auto is_vouched = [&](const Record& record) {
    const auto own = vouched_.records.find(record.key);
    return own != vouched_.records.end() && own->second.value == record.value;
  };
  if (std::ranges::none_of(found.records, is_vouched)) return false;

  // No write may land in another etcd than the one that was read, or after the last.
  const std::string last = next_epoch_key(progress, marks);
  Transaction batch{.conditions = {{last, absent}}};
  if (!progress.empty()) batch.conditions.push_back({progress.front().key(), progress.front().version});
  const auto flush = [&] {
    const Status status = unchecked_.write(batch, now() + write_back_limit).status;
    batch.writes.clear();
    return status == Status::ok;
  };
  for (const std::vector<Write>& step : steps_towards(vouched_, found.records)) {
    if (!has_room_for(batch, step) && !flush()) return false;
    batch.writes.insert(batch.writes.end(), step.begin(), step.end());
  }
  batch.writes.push_back({last, ""});
  if (!flush()) return false;
  options_.log("the site's etcd had lost writes, which have been made again");
  return true;
}

bool SiteCatalog::is_fit(Instant deadline) {
  if (fit_) return true;
  Progress known = known_marks();  // before the read, which must not be blamed for a later one
  const std::optional<Progress> progress = read_progress(known, deadline);
  const auto lacks_writes = [&](const Progress& found) { return has_lost_writes(found, known); };
  const bool seems_lost = progress && lacks_writes(*progress);
  std::string objection = seems_lost ? doubt_loss(lacks_writes) : "";
  if (!objection.empty()) {
    spread_doubt(*progress, known, std::max(deadline, now() + unfit_pause));
  } else if (seems_lost) {
    if (write_back(*progress, known)) return false;              // the next call finds it fit
    disown(*progress, std::max(deadline, now() + unfit_pause));  // silent endpoints may have used it up
    objection = fmt::format(
        "the site's etcd has lost writes; bring its data back, or go on without them with `troth forget "
        "--force {}`",
        options_.site_etcd.endpoints.front());
  } else if (progress && !version_known_) {
    const SiteSurvey survey =
        survey_site(network_, options_.site_etcd.endpoints, std::min(deadline, now() + version_limit));
    objection = survey.objection;
    version_known_ = objection.empty() && survey.silence.empty();
  }
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(objection_, objection) != objection && !objection.empty()) options_.log(objection);
  }
  if (!objection.empty()) std::this_thread::sleep_until(std::min(deadline, now() + unfit_pause));
  if (!progress || !objection.empty()) return false;
  if (!progress->empty()) raise(progress->front());
  save();
  return fit_ = true;
}

Listing SiteCatalog::read_all(Instant deadline) {
  for (std::size_t left = options_.site_etcd.endpoints.size(); left > 0; --left) {
    Listing listing = checked_.read("", true, deadline);
    std::erase_if(listing.records, is_bookkeeping);
    if (adds_up(listing.records)) {  // as it does if there was no answer
      remove_tally(listing.records);
      adds_up_ = true;
      return listing;
    }
    checked_.try_another();
  }
  adds_up_ = false;
  return {Status::conflict};
}

Listing SiteCatalog::read(const std::string& key, bool as_prefix, Instant deadline) {
  if (!is_fit(deadline) || (!adds_up_ && read_all(deadline).status != Status::ok)) return {};
  const Version base = version_base(mark().epoch);
  Listing listing = key.empty() ? read_all(deadline) : checked_.read(key, as_prefix, deadline);
  if (listing.status != Status::ok) {
    fit_ = false;
    return {};
  }
  std::erase_if(listing.records, is_bookkeeping);
  for (Record& record : listing.records) record.version += base;
  return listing;
}

Outcome SiteCatalog::write(const Transaction& transaction, Instant deadline) {
  if (!is_fit(deadline)) return {};
  std::shared_lock in_epoch(epoch_mutex_);
  Mark own{mark().epoch, absent, writer_};
  const Version base = version_base(own.epoch);
  Transaction marked = transaction;
  for (Condition& condition : marked.conditions) {
    if (condition.version == absent) continue;
    if (condition.version <= base) return {Status::conflict};
    condition.version -= base;
  }
  {
    const std::scoped_lock lock(vouching_mutex_);
    add_tally(marked.writes, canvass_ ? &tally_ : nullptr);
    marked.writes.push_back({own.key(), canvass_ && run_ ? json(*run_).dump() : ""});
  }
  Outcome outcome = checked_.write(marked, deadline);
  in_epoch.unlock();
  // Its writer repeats one whose outcome is unknown, or reads that it has landed, and then confirms it.
  if (outcome.status == Status::ok || outcome.status == Status::unknown) {
    if (const std::scoped_lock lock(vouching_mutex_); canvass_ && !tally_.is_too_late(transaction)) {
      tally_.apply(transaction.writes);
      vouched_.apply(transaction.writes);
    }
    may_have_landed_ = outcome.status == Status::unknown;
  }
  if (outcome.status == Status::ok) {
    own.version = std::exchange(outcome.version, outcome.version + base);
    raise(own);
    save();
  } else if (outcome.status != Status::conflict || may_have_landed_) {
    fit_ = false;  // so the next call reads the mark that it may have left
  }
  const bool is_answered = outcome.status == Status::ok || outcome.status == Status::conflict;
  if (is_answered && !watch_run(now() + site_override_limit)) return {Status::unknown};
  return outcome;
}

std::string SiteCatalog::news() const {
  const Progress known = known_marks();
  json news = known.front();
  news["latest_writer"] = std::ranges::max(known, {}, &Mark::order).writer;
  return news.dump();
}

void SiteCatalog::hear(const std::string& news) {
  const auto heard = json::parse(news).get<Mark>();
  if (fit_ || mark().version == absent) {
    raise(heard);
  } else if (const std::scoped_lock lock(mutex_); heard.order() > heard_.order()) {
    heard_ = heard;
  }
  save();
}

std::string SiteCatalog::problem() const {
  const std::string failure = (fit_ ? checked_ : unchecked_).last_failure();
  const std::scoped_lock lock(mutex_);
  if (!failure.empty()) return describe_failure(failure);
  if (!adds_up_ && objection_.empty()) {
    return fmt::format(
        "the site's etcd gives old records, or lacks some; mend it, or take them as they are with `troth "
        "forget --force {}`",
        options_.site_etcd.endpoints.front());
  }
  return fit_ ? "" : objection_;  // which a slow call may have found after a later one saw it mended
}

std::string SiteCatalog::give_up_on(const std::vector<std::string>& lost, bool force) {
  if (std::ranges::find_first_of(lost, options_.site_etcd.endpoints) == lost.end()) return "";
  Instant deadline = now() + site_override_limit;
  Progress known = known_marks();
  const std::optional<Progress> progress = read_progress(known, deadline);
  if (!progress) return "";
  const bool lacks_marks = has_lost_writes(*progress, known);
  if (!lacks_marks && adds_up_ && read_all(deadline).status != Status::conflict) return "";
  // Records are said not to add up only once every endpoint has been asked for them.
  const auto shows_it = [&](const Progress& found) { return !lacks_marks || has_lost_writes(found, known); };
  if (std::string doubt = doubt_loss(shows_it); !doubt.empty()) return doubt;
  deadline = now() + site_override_limit;
  if (!force) return "the site's etcd lacks writes that were confirmed; give --force to lose them";
  const Listing found = unchecked_.read("", true, now() + write_back_limit);
  if (found.status != Status::ok) return "";
  if (std::ranges::all_of(found.records, is_bookkeeping))
    return "the site's etcd has no catalog of this cluster; restore one, or give a new cluster empty folders";
  Transaction going_on{.writes = options_.note_lapse(found.records, Lapse::certain)};
  going_on.writes.insert(going_on.writes.end(),
                         {{next_epoch_key(*progress, known), ""}, {tally_key, std::nullopt}});
  (void)unchecked_.write(going_on, now() + site_override_limit);
  return "";
}

}  // namespace troth::catalog
