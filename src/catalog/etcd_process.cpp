#include "catalog/etcd_process.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/whole_file.hpp"
#include "catalog/etcd_database.hpp"
#include "catalog/etcd_log.hpp"
#include "catalog/etcd_version.hpp"
#include "catalog/ports.hpp"
#include "catalog/record_sum.hpp"
#include "control/addresses.hpp"

namespace troth::catalog {
namespace {

namespace fs = std::filesystem;

constexpr const char* data_dir_prefix = "etcd-";
constexpr auto recovery_limit = 20s;

// `copy` is the file beside that member.
std::optional<Copy> copy_from(std::optional<Contents> contents, const Copy& copy) {
  if (!contents) return std::nullopt;
  Copy recovered{.seat = copy.seat};
  const std::string era = copy.layout.token + "/";
  for (Record& record : contents->damaged) {
    record.version += copy.layout.version_base();
    if (!record.key.starts_with(era + "receipts/")) recovered.damaged.push_back(std::move(record));
  }
  for (Record& record : contents->sound) {
    if (!record.key.starts_with(era)) continue;
    record.key.erase(0, era.size());
    recovered.last_write = std::max(recovered.last_write, record.version);  // each leaves a receipt
    if (record.key == layout_key) recovered.layout = layout_in(record);
    if (!record.key.starts_with(records_folder)) continue;
    record.key.erase(0, std::string_view(records_folder).size());
    record.version += copy.layout.version_base();
    recovered.table.records[record.key] = record;
  }
  recovered.table.version = copy.layout.version_base();
  if (recovered.layout.era == 0 && !recovered.damaged.empty())
    throw std::runtime_error("etcd's database is damaged");
  return recovered.layout.era == 0 ? copy : recovered;  // without a layout, the era never opened
}

}  // namespace

EtcdStore::Place whole_era(const Layout& layout, const std::string& user, EtcdStore::Endpoints endpoints) {
  return {.records = layout.token + "/",
          .receipts = fmt::format("{}/receipts/{}/", layout.token, user),
          .endpoints = std::move(endpoints)};
}

Layout layout_in(const Record& stored) {
  auto layout = decode(stored.value).get<Layout>();
  layout.revision = stored.version;
  return layout;
}

void await_first_founder(const Layout& layout, const Holder& own, Network& network) {
  const std::string first = std::ranges::min(layout.holders, {}, &Holder::peer).peer;
  const Instant deadline = now() + 1s;
  while (first != own.peer && !network.call(Request{first, "/raft/probing", ""}, deadline).ok &&
         network.rest(deadline)) {
  }
}

EtcdLauncher::EtcdLauncher(const security::Credentials& credentials, const Options& options)
    : program_(options.etcd_program),
      dir_(options.dir),
      address_(options.address),
      translated_to_(options.translated_to),
      credentials_(credentials) {}

bool EtcdLauncher::is_full() const {
  const fs::path trial = dir_ / "trial";
  int failure = 0;
  try {
    fs::create_directories(trial / "as/many/names/as/a/member/needs");
    failure = ::posix_fallocate(OpenFile(trial / "log", O_WRONLY | O_CREAT).descriptor(), 0, etcd_room_bytes);
  } catch (const std::system_error& error) {
    failure = error.code().value();
  }
  keeper::discard(trial);
  return failure != 0;
}

bool EtcdLauncher::available() const {
  const bool has_log = std::ranges::any_of(keeper::list_folder(dir_), [](const fs::path& entry) {
    return entry.filename().string().starts_with(data_dir_prefix);
  });
  std::error_code unknown;  // which gives the greatest figure
  return !refused_ && find_program(program_) &&
         fs::space(dir_, unknown).available >= etcd_room_bytes - (has_log ? etcd_log_bytes : 0);
}

std::string EtcdLauncher::version() const {
  const std::optional<fs::path> program = find_program(program_);
  if (!program) return "";
  std::error_code gone;
  const fs::file_time_type written = fs::last_write_time(*program, gone);
  const std::lock_guard hold(version_lock_);
  if (version_.first != written || version_.second == "unknown" || refused_)
    version_ = {written, etcd_version(*program, dir_)};
  return version_.second;
}

std::string EtcdLauncher::objection() const {
  std::string objection = objection_to_etcd(version());
  refused_ = !objection.empty();
  return objection;
}

fs::path EtcdLauncher::data_dir(const std::string& seat) const { return dir_ / (data_dir_prefix + seat); }

std::unique_ptr<ChildProcess> EtcdLauncher::run(const Holder& own, std::vector<std::string> flags) const {
  const std::optional<fs::path> program = find_program(program_);
  if (!program) throw std::runtime_error(fmt::format("there is no program \"{}\"", program_));
  // etcd syncs what it makes, but not the folder that it is given.
  make_durable_folder(data_dir(own.seat));
  fs::permissions(data_dir(own.seat), fs::perms::owner_all);
  const security::CertificateFiles identity = credentials_.issue(address_, dir_);
  for (const fs::path& file : {identity.certificate, identity.key}) issued_[file] = read_whole_file(file);
  flags.insert(flags.begin(), program->string());
  for (const char* side : {"", "peer-"}) {
    flags.push_back(fmt::format("--{}cert-file={}", side, identity.certificate.string()));
    flags.push_back(fmt::format("--{}key-file={}", side, identity.key.string()));
    flags.push_back(fmt::format("--{}trusted-ca-file={}", side, credentials_.authority_file().string()));
    flags.push_back(fmt::format("--{}client-cert-auth", side));
  }
  const auto local = [this](const std::string& endpoint) {
    const keeper::Endpoint outer = keeper::parse_endpoint(endpoint);
    return translated_to_.empty() || outer.host != address_ ? endpoint
                                                            : join_port(translated_to_, outer.port);
  };
  // A caller behind a translated address comes from another than the one that its certificate names.
  if (!translated_to_.empty())
    flags.push_back(once_experimental("peer-skip-client-san-verification", version()));
  flags.insert(
      flags.end(),
      {"--name=" + own.seat, "--data-dir=" + data_dir(own.seat).string(),
       "--listen-client-urls=https://" + local(own.client), "--advertise-client-urls=https://" + own.client,
       "--listen-peer-urls=https://" + local(own.peer), "--initial-advertise-peer-urls=https://" + own.peer,
       "--logger=zap", "--log-outputs=stderr", "--log-level=error",
       // With any quota but its default of 2 GiB, etcd maps that much, and not 10 GiB.
       "--quota-backend-bytes=2147483647"});
  // A catalog needs little, and a Go program otherwise spreads over every core that the job wants.
  return std::make_unique<ChildProcess>(std::move(flags), std::vector<std::string>{"GOMAXPROCS=1"},
                                        dir_ / "etcd.log");
}

std::unique_ptr<ChildProcess> EtcdLauncher::start(const Layout& layout, const Holder& own,
                                                  bool founder) const {
  if (const std::string reason = objection(); !reason.empty()) throw std::runtime_error(reason);
  std::vector<std::string> members;
  members.reserve(layout.holders.size());
  for (const Holder& holder : layout.holders) members.push_back(holder.seat + "=https://" + holder.peer);
  return run(own,
             {fmt::format("--initial-cluster={}", fmt::join(members, ",")),
              "--initial-cluster-token=" + layout.token,
              founder ? "--initial-cluster-state=new" : "--initial-cluster-state=existing",
              // A follower calls an election after 0.7 to 1.4 s of silence, and only if others agree to one.
              "--heartbeat-interval=130", "--election-timeout=780", "--pre-vote",
              // That check refuses changes for five seconds after any connection is made. The healer adds
              // only learners, and makes its own check before a removal.
              "--strict-reconfig-check=false",
              // A machine with several interfaces may dial from an address that it does not listen on.
              once_experimental("peer-skip-client-san-verification", version()),
              // Nobody reads history.
              "--auto-compaction-mode=periodic", "--auto-compaction-retention=30s", "--snapshot-count=2000",
              "--max-snapshots=2", "--max-wals=2"});
}

bool EtcdLauncher::mend_identity() const {
  bool mended = false;
  for (const auto& [file, contents] : issued_) {
    if (keeper::read_text(file) == contents) continue;
    replace_whole_file(file, contents);
    mended = true;
  }
  return mended;
}

std::string EtcdLauncher::last_words() const {
  std::istringstream log(fs::exists(dir_ / "etcd.log") ? read_whole_file(dir_ / "etcd.log") : "");
  std::string last = "it printed nothing";
  for (std::string line; std::getline(log, line);) {
    const json entry = json::parse(line, nullptr, false);
    if (entry.is_object()) {
      last = entry.value("msg", "") + " " + entry.value("error", "");
    } else if (line.starts_with("panic") || line.starts_with("flag") || line.starts_with("error")) {
      last = line;
    }
  }
  return fmt::format("{} (see {})", last, (dir_ / "etcd.log").string());
}

Copy EtcdLauncher::recover(const Copy& copy, Network& network) const {
  const bool is_doubtful = may_hide_writes(data_dir(copy.seat), !copy.checksummed);
  const auto can_replay = [&] { return is_log_complete(data_dir(copy.seat)); };
  const bool replays = is_doubtful && can_replay();
  std::optional<Copy> recovered = read_back(copy, network, !replays);
  if (!recovered && !is_doubtful && can_replay()) recovered = read_back(copy, network, false);
  if (recovered && !replays && recovered->damaged.empty() && !adds_up(recovered->table) && can_replay()) {
    if (std::optional<Copy> replayed = read_back(copy, network, false)) recovered = std::move(replayed);
  }
  if (!recovered) throw std::runtime_error("etcd cannot read its log: " + last_words());
  if (is_doubtful && !replays) recovered->damaged.emplace_back();  // a record of which nothing is known
  return std::move(*recovered);
}

std::optional<Contents> EtcdLauncher::read_with_etcd(const Copy& copy, Network& network,
                                                     bool with_database) const {
  const BoundPort client(Options{});
  const BoundPort peer(Options{});
  client.lend();
  peer.lend();
  const Holder reader{.seat = "reader", .client = client.endpoint(), .peer = peer.endpoint()};
  fs::remove_all(data_dir(reader.seat));
  copy_with_whole_log(data_dir(copy.seat), data_dir(reader.seat),
                      with_database ? last_applied_index(data_dir(copy.seat)) : 0);
  if (!with_database) fs::remove_all(data_dir(reader.seat) / "member/snap");
  const auto process = run(reader, {"--initial-cluster=reader=https://" + reader.peer, "--force-new-cluster",
                                    "--heartbeat-interval=10", "--election-timeout=100"});
  Contents contents;
  // Every key is read, since damage may have moved one out of the era's.
  const EtcdStore::Place place{
      .endpoints =
          [&](bool) { return process->running() ? std::vector{reader.client} : std::vector<std::string>{}; },
      .may_be_bare = !copy.checksummed,
      .set_aside = [&](Record record) { contents.damaged.push_back(std::move(record)); }};
  Listing everything = EtcdStore(network, place).list("", recovery_limit);
  if (everything.status != Status::ok) return std::nullopt;
  contents.sound = std::move(everything.records);
  return contents;
}

std::optional<Copy> EtcdLauncher::read_back(const Copy& copy, Network& network, bool with_database) const {
  std::optional<Contents> contents;
  try {
    contents = read_with_etcd(copy, network, with_database);
  } catch (const std::runtime_error&) {
    if (!is_full()) throw;
  }
  if (!contents && is_full())
    contents = read_stopped_member(data_dir(copy.seat), with_database, !copy.checksummed);
  return copy_from(std::move(contents), copy);
}

std::optional<Copy> EtcdLauncher::peek(const Copy& copy) const {
  return copy_from(read_stopped_member(data_dir(copy.seat), true, !copy.checksummed), copy);
}

std::vector<fs::path> EtcdLauncher::log_files(std::string_view extension) const {
  std::vector<fs::path> files;
  for (const fs::path& entry : keeper::list_folder(dir_)) {
    for (const fs::path& file : keeper::list_folder(entry / "member/wal")) {
      if (file.extension() == extension) files.push_back(file);
    }
  }
  return files;
}

void EtcdLauncher::keep_only(const std::string& seat) const {
  for (const auto& entry : fs::directory_iterator(dir_)) {
    if (entry.path().filename().string().starts_with(data_dir_prefix) && entry.path() != data_dir(seat)) {
      fs::remove_all(entry.path());
    }
  }
}

}  // namespace troth::catalog
