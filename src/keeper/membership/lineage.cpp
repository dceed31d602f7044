#include "keeper/membership/lineage.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "keeper/membership/ledger.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr const char* identity_key = "identity";
constexpr std::size_t shown_files = 32;
constexpr Timeout catalog_patience = 1s;

// A few of the kept files' names, each JOB.HASH.
std::set<std::string> some_kept_files(const fs::path& dir) {
  std::set<std::string> names;
  for (const fs::path& node : list_folder(dir / kept_folder)) {
    for (const fs::path& file : list_folder(node)) {
      if (names.size() < shown_files && file.has_extension()) names.insert(file.filename());
    }
  }
  return names;
}

// To a tenth of a microsecond, so no two clusters share one. Null if there is no such job.
Json moment_of_submission(const catalog::Record& job) {
  const Json fields = Json::parse(job.value, nullptr, false);
  return fields.is_object() ? fields.value("submitted_at", Json()) : Json();
}

// By key, and spread over all that this disk's catalog has.
Json some_submissions(const catalog::Service& catalog) {
  const std::vector<catalog::Record> jobs = catalog.stored_records(std::string(job_prefix));
  Json moments = Json::object();
  for (std::size_t index = 0; index < jobs.size(); index += jobs.size() / shown_files + 1)
    moments[jobs[index].key] = moment_of_submission(jobs[index]);
  return moments;
}

// The catalog may be waiting for the asker, and then only the disk answers.
bool shares_a_job(const Json& moments, catalog::Service& catalog) {
  const catalog::Listing listing = catalog.store().list(std::string(job_prefix), catalog_patience);
  return std::ranges::any_of(listing.status == catalog::Status::ok
                                 ? listing.records
                                 : catalog.stored_records(std::string(job_prefix)),
                             [&](const catalog::Record& job) {
                               const Json theirs = moments.value(job.key, Json());
                               return !theirs.is_null() && theirs == moment_of_submission(job);
                             });
}

// Old versions left no proof of which cluster a disk belongs to, so a wrong guess must destroy nothing.
void set_aside_files(const fs::path& dir) {
  fs::path aside = dir / "before-rejoining";
  if (fs::exists(aside)) aside /= security::random_hex(4);
  const auto options = fs::copy_options::recursive | fs::copy_options::create_hard_links;
  make_private_folder(aside);
  for (const char* folder : {kept_folder, "catalog"}) fs::copy(dir / folder, aside / folder, options);
  log_line(fmt::format("rejoining; what this keeper held is in {}, which may be deleted", aside.string()));
}

}  // namespace

std::string inherited_id(const security::Credentials& credentials, const fs::path& catalog_dir) {
  const std::string era = catalog::last_era(credentials, catalog_dir);
  return era.empty() ? not_yet_joined : inherited_prefix + era;
}

bool agree_with_site(ClusterIdentity& identity, catalog::Store& store) {
  const catalog::Lookup lookup = store.get(identity_key, 2 * catalog_patience);
  if (lookup.status != catalog::Status::ok) return false;
  if (lookup.record.version == catalog::absent && identity.id().empty()) {
    (void)store.put(identity_key, security::random_hex(8), catalog::absent, 2 * catalog_patience);
    return false;
  }
  if (identity.adopt(lookup.record.value)) return true;
  throw Expelled(
      "the site's etcd does not hold the catalog of this keeper's cluster; check --etcd-endpoints, or give a "
      "new cluster an empty folder");
}

bool site_has_id(const ClusterIdentity& identity, catalog::Store& store) {
  return store.get(identity_key, 2 * catalog_patience).record.value == identity.id();
}

bool rejoin_through(const std::string& address, Machine& machine, const catalog::Service& catalog) {
  if (!machine.identity.id().starts_with(inherited_prefix)) return false;
  const std::set<std::string> files = some_kept_files(machine.dir());
  const bool is_holder = std::ranges::count(catalog.health().holders, machine.self.name) > 0;
  Json request{{"name", machine.self.name}};
  // Clusters on fixed ports may have the same names and addresses, and even jobs of the same ids and results.
  if (machine.config.ports.first != 0) {
    request["submissions"] = some_submissions(catalog);
    if (request["submissions"].empty() && (is_holder || !files.empty())) return false;
  }
  request.update(
      {{"address", machine.self.address},
       {"contact", machine.config.ports.first == 0 ? catalog.contact() : ""},
       {"needs_contact", files.empty() && is_holder && parse_endpoint(machine.config.listen).port != 0},
       {"files", files}});
  try {
    const Json answer = Connection(machine.tls, address, 2 * catalog_patience).call("rejoin", request);
    const std::string id = answer.at("cluster");
    set_aside_files(machine.dir());
    machine.identity.catch_up(id);
    return true;
  } catch (const NetworkError&) {
    return false;
  }
}

bool recognizes(const Json& request, const std::string& own_id, catalog::Service& catalog) {
  const std::string theirs = request.at("cluster");
  if (!own_id.starts_with(inherited_prefix) || !theirs.starts_with(inherited_prefix) || theirs > own_id)
    return false;
  const Json moments = request.value("submissions", Json());
  if (!moments.empty()) {
    if (!shares_a_job(moments, catalog)) return false;
    if (std::ranges::count(catalog.health().holders, request.at("name").get<std::string>()) > 0) return true;
  }
  // The catalog may be unable to open without this one. Its port was drawn at random.
  if (catalog.has_holder(request.at("name"), request.at("contact"))) return true;
  // A machine keeps that port, so one with another is a namesake.
  const std::string contact = request.at("contact");
  const std::string known = catalog.last_contact_of(request.at("name"));
  if (!contact.empty() && contact != known && (!known.empty() || request.value("needs_contact", false)))
    return false;
  catalog::Store& store = catalog.store();
  const std::string members = store.get(members_key, catalog_patience).record.value;
  if (members.empty() ||
      Json::parse(members).at("addresses").value(request.at("name").get<std::string>(), "") !=
          request.at("address").get<std::string>())
    return false;
  const Names files = request.at("files");
  return !moments.empty() || files.empty() || std::ranges::any_of(files, [&](const std::string& file) {
    const std::size_t dot = file.rfind('.');
    const std::string job =
        store.get(board_key(job_prefix, file.substr(0, dot)), catalog_patience).record.value;
    return job.find(file.substr(dot + 1)) != std::string::npos;
  });
}

}  // namespace troth::keeper
