#include "catalog/site_catalog.hpp"

#include <fmt/format.h>

#include <regex>
#include <thread>

#include "base/whole_file.hpp"
#include "catalog/etcd_version.hpp"

namespace troth::catalog {
namespace {

constexpr std::string_view progress_prefix = "progress/";
constexpr std::string_view no_answer = "the site's etcd does not answer: ";
constexpr Duration hearsay_interval = 5s;  // between a keeper's saves of what the coordinator has saved
constexpr Duration override_limit = 2s;
constexpr Duration write_back_limit = 30s;  // for each step
constexpr Duration version_limit = 300ms;   // which an endpoint that is silent costs once
constexpr Duration unfit_pause = 200ms;

std::string progress_key(std::uint64_t epoch) { return fmt::format("{}{}", progress_prefix, epoch); }

std::vector<std::string> parse_endpoints(const std::vector<std::string>& urls) {
  static const std::regex form("https://([A-Za-z0-9._-]+:[0-9]{1,5})/?");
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

std::string root_of(const security::Credentials& credentials) { return "/troth/" + credentials.cluster_id(); }

EtcdStore::Place site_place(const security::Credentials& credentials, const Options& options,
                            const std::string& user, std::function<Condition()> guard) {
  const std::string root = root_of(credentials);
  return {.records = root + "/records/",
          .receipts = fmt::format("{}/receipts/{}/{}", root, options.machine, user),
          .guard = std::move(guard),
          .endpoints = [endpoints = parse_endpoints(options.site_etcd.endpoints)](bool) { return endpoints; },
          .may_be_bare = true,
          .log = options.log};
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
    if (!reply.ok || !status.is_object()) {
      survey.silence = std::string(no_answer) + reply.body.substr(0, 200);
      continue;
    }
    answered = true;
    if (const std::string objection = objection_to_etcd(status.value("version", "")); !objection.empty())
      survey.objection = "the site's " + objection;
  }
  if (answered) survey.silence.clear();
  return survey;
}

SiteCatalog::SiteCatalog(const security::Credentials& credentials, const Options& options, Network& network)
    : options_(options),
      network_(network),
      file_(options.dir / ("site-" + credentials.cluster_id()), credentials.cluster_id()),
      unchecked_(network, site_place(credentials, options, "unchecked-", {})),
      checked_(network, site_place(credentials, options, "",
                                   [this, root = root_of(credentials)] {
                                     const auto [epoch, version] = mark();
                                     return Condition{root + "/records/" + progress_key(epoch), version};
                                   })),
      saved_(file_.load().value_or(Mark{}).get<Mark>()),
      mark_(saved_) {}

SiteCatalog::Mark SiteCatalog::mark() const {
  const std::scoped_lock lock(mutex_);
  return mark_;
}

void SiteCatalog::raise(Mark mark) {
  const std::scoped_lock lock(mutex_);
  mark_ = std::max(mark_, mark);
}

void SiteCatalog::save() {
  const std::scoped_lock lock(saving_mutex_);
  const Mark newest = mark();
  if (newest == saved_) return;
  saved_at_ = now();
  try {
    make_durable_folder(options_.dir);
    file_.save(newest);
    saved_ = newest;
  } catch (const std::system_error&) {
    return;  // a full disk must not stop the catalog, and the other keepers have the mark too
  }
}

std::optional<SiteCatalog::Mark> SiteCatalog::read_progress(Instant deadline) {
  const Listing listing = unchecked_.read(std::string(progress_prefix), true, deadline);
  if (listing.status != Status::ok) return std::nullopt;
  Mark newest;
  for (const Record& record : listing.records)
    newest = std::max(newest, Mark(std::stoull(record.key.substr(progress_prefix.size())), record.version));
  return newest;
}

void SiteCatalog::vouch_for(const std::vector<Record>& records, std::function<bool()> is_sole_writer) {
  const std::scoped_lock lock(vouching_mutex_);
  vouched_ = {};
  for (const Record& record : records) vouched_.records[record.key] = record;
  is_sole_writer_ = std::move(is_sole_writer);
}

bool SiteCatalog::write_back(Mark progress) {
  const std::unique_lock lock(vouching_mutex_, std::try_to_lock);
  if (!lock || !is_sole_writer_ || !is_sole_writer_()) return false;
  const Listing found = unchecked_.read("", true, now() + write_back_limit);
  std::map<std::string, std::optional<std::string>> changes;
  for (const auto& [key, record] : vouched_.records) changes[key] = record.value;
  for (const Record& record : found.records) {
    if (record.key.starts_with(progress_prefix)) continue;
    if (changes[record.key] == record.value) changes.erase(record.key);
  }
  // With nothing in common, not even the cluster's id, it is no snapshot of this catalog.
  if (std::ranges::all_of(vouched_.records, [&](const auto& each) { return changes.contains(each.first); }))
    return false;

  // No write may land in another etcd than the one that was read, or after the last.
  const std::string last = progress_key(mark().first + 1);
  Transaction batch{.conditions = {{progress_key(progress.first), progress.second}, {last, absent}}};
  const auto flush = [&] {
    const Status status = unchecked_.write(batch, now() + write_back_limit).status;
    batch.writes.clear();
    return status == Status::ok;
  };
  for (auto& [key, value] : changes) {
    Write write{key, std::move(value)};
    if (!has_room_for(batch, write) && !flush()) return false;
    batch.writes.push_back(std::move(write));
  }
  batch.writes.push_back({last, ""});
  if (!flush()) return false;
  options_.log("the site's etcd had lost writes, which have been made again");
  return true;
}

bool SiteCatalog::is_fit(Instant deadline) {
  if (fit_) return true;
  const Mark known = mark();
  const std::optional<Mark> progress = read_progress(deadline);
  if (progress && *progress < known && write_back(*progress)) return false;  // the next call finds it fit
  std::string objection;
  if (progress && *progress < known) {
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
  raise(*progress);
  return fit_ = true;
}

Listing SiteCatalog::read(const std::string& key, bool as_prefix, Instant deadline) {
  if (!is_fit(deadline)) return {};
  Listing listing = checked_.read(key, as_prefix, deadline);
  if (listing.status != Status::ok) fit_ = false;
  std::erase_if(listing.records,
                [](const Record& record) { return record.key.starts_with(progress_prefix); });
  return listing;
}

Outcome SiteCatalog::write(const Transaction& transaction, Instant deadline) {
  if (!is_fit(deadline)) return {};
  const std::uint64_t epoch = mark().first;
  Transaction marked = transaction;
  marked.writes.push_back({progress_key(epoch), ""});
  const Outcome outcome = checked_.write(marked, deadline);
  if (outcome.status == Status::ok) {
    if (const std::scoped_lock lock(vouching_mutex_); is_sole_writer_) vouched_.apply(transaction.writes);
    raise({epoch, outcome.version});
    save();
  } else if (outcome.status != Status::conflict) {
    fit_ = false;
  }
  return outcome;
}

std::string SiteCatalog::news() const { return json(mark()).dump(); }

void SiteCatalog::hear(const std::string& news) {
  raise(json::parse(news).get<Mark>());
  if (now() > saved_at_.load() + hearsay_interval) save();
}

std::string SiteCatalog::problem() const {
  const std::string failure = (fit_ ? checked_ : unchecked_).last_failure();
  const std::scoped_lock lock(mutex_);
  return failure.empty() ? objection_ : std::string(no_answer) + failure;
}

std::string SiteCatalog::give_up_on(const std::vector<std::string>& lost, bool force) {
  if (std::ranges::find_first_of(lost, options_.site_etcd.endpoints) == lost.end()) return "";
  const Instant deadline = now() + override_limit;
  const Mark known = mark();
  const std::optional<Mark> progress = read_progress(deadline);
  if (!progress || *progress >= known) return "";
  if (!force) return "the site's etcd lacks writes that were confirmed; give --force to lose them";
  if (*progress == Mark{} && unchecked_.read("", true, deadline).records.empty())
    return "the site's etcd has no catalog of this cluster; restore one, or give a new cluster empty folders";
  (void)unchecked_.write({.writes = {{progress_key(known.first + 1), ""}}}, deadline);
  return "";
}

}  // namespace troth::catalog
