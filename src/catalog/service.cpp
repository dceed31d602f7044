#include "catalog/service.hpp"

#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "base/whole_file.hpp"
#include "catalog/notebook.hpp"
#include "catalog/scrubber.hpp"
#include "catalog/site_catalog.hpp"
#include "catalog/steward.hpp"
#include "control/addresses.hpp"
#include "control/files.hpp"

namespace troth::catalog {
namespace {

constexpr Duration holder_tick = 500ms;
constexpr Duration other_tick = 1s;
constexpr Duration removal_patience = 20s;

std::string digest_of_all(const std::vector<Record>& records) {
  keeper::Checksum checksum;
  for (const Record& record : records) checksum.add(encode(json::array({record.key, record.value})));
  return checksum.blob().hash;
}

Options completed(Options options) {
  if (!options.log) options.log = [](const std::string&) {};
  if (!options.cluster) options.cluster = [] { return "any"; };
  if (!options.may_create) options.may_create = [] { return true; };
  if (!options.digest) options.digest = digest_of_all;
  options.digest = [digest = std::move(options.digest)](std::vector<Record> records) {
    remove_tally(records);
    try {
      return digest(records);
    } catch (const std::exception&) {
      return std::string();  // which equals no other
    }
  };
  options.tidy = [tidy = std::move(options.tidy)](const std::vector<Record>& records, std::uint64_t era) {
    try {
      return tidy ? tidy(records, era) : std::vector<Write>();
    } catch (const std::exception&) {
      return std::vector<Write>();  // the catalog opens all the same
    }
  };
  if (!options.note_lapse)
    options.note_lapse = [](const std::vector<Record>&, Lapse) { return std::vector<Write>(); };
  options.dir = std::filesystem::absolute(options.dir);
  return options;
}

// Keeps a second service out of the folder.
std::unique_ptr<OpenFile> lock_folder(const std::filesystem::path& dir) {
  make_durable_folder(dir);
  std::filesystem::permissions(dir, std::filesystem::perms::owner_all);
  auto folder = std::make_unique<OpenFile>(dir, O_RDONLY | O_DIRECTORY);
  // A child that its killed parent had just forked can hold the lock for a moment.
  for (const Instant limit = now() + 1s; ::flock(folder->descriptor(), LOCK_EX | LOCK_NB) != 0;) {
    if (errno != EWOULDBLOCK) break;  // some network file systems have no locks
    if (now() > limit) throw std::runtime_error(dir.string() + " is in use by another keeper");
    std::this_thread::sleep_for(10ms);
  }
  return folder;
}

// If a backup is copied over a keeper's folder, its release may run there, and the earliest ones delete every
// result that their catalog lacks. Each writes its records through this name, so none can open a catalog.
void bar_earlier_releases(const std::filesystem::path& dir) try {
  const std::filesystem::path their_draft = dir / "records.new";
  if (!std::filesystem::is_directory(their_draft)) std::filesystem::remove(their_draft);
  make_durable_folder(their_draft);
} catch (const std::system_error&) {
  return;  // a keeper must start on a full disk
}

// The catalog that the keepers hold themselves.
class OwnCatalog {
 public:
  OwnCatalog(const security::Credentials& credentials, const Options& options, Network& network)
      : options_(options),
        network_(network),
        lock_(lock_folder(options.dir)),
        notebook_({options.dir / "peers", credentials.cluster_id()}),
        port_(options, notebook_.page().port),
        peers_(network, pace_, options, [this] { return replica_.view(); }),
        replica_(credentials, options, port_.endpoint(), network, peers_),
        router_(options, network, peers_, replica_),
        steward_(options, network, peers_, replica_) {
    bar_earlier_releases(options.dir);
    const Notebook::Page remembered = notebook_.page();
    // A copy that is older than the notebook has been superseded already, even if it is of a fork.
    if (const std::optional<Copy> copy = replica_.load(); copy && copy->layout.newer_than(remembered.layout))
      peers_.adopt(copy->layout);
    peers_.adopt(remembered.layout);
    for (const auto& [machine, contact] : remembered.contacts) peers_.remind(machine, contact);
    network.serve(port_.listen(), [this](const std::string& verb, const std::string& body) {
      return peers_.answer(body, [&](const json& question) { return act(verb, question); });
    });
    repeat([this] { peers_.greet(); }, [this] { return peers_.is_calling(); });
    repeat([this] { steward_.step(); });
    repeat([this] {
      if (!may_remove_a_holder(options_.machine, peers_)) return;
      if (!replica_.view().doubts) pace_.quicken();
      replica_.note_doubt(2 * holder_tick);
    });
    repeat([this] { update_notebook(); });
    repeat([this] { scrubber_.step(); });
  }

  ~OwnCatalog() { stop(); }
  OwnCatalog(const OwnCatalog&) = delete;
  OwnCatalog& operator=(const OwnCatalog&) = delete;

  Router& store() { return router_; }
  [[nodiscard]] std::string contact() const { return port_.endpoint(); }
  [[nodiscard]] std::set<std::uint16_t> etcd_ports() const { return replica_.etcd_ports(); }
  Peers& peers() { return peers_; }
  [[nodiscard]] std::string last_contact_of(const std::string& machine) const {
    return notebook_.page().contacts[machine];
  }

  [[nodiscard]] Table stored_table() const { return replica_.peek(); }

  void end_era(std::uint64_t era) { steward_.end_era(era); }

  void begin_leaving() {
    replica_.note_leaving();
    peers_.hurry();
  }

  [[nodiscard]] Health health() const {
    const Layout layout = peers_.layout();
    Health health{.problem = peers_.aloof() ? "" : steward_.problem(), .era = layout.era};
    // A machine is listed from when it votes, until a restart would no longer wait for it.
    std::set<std::string> holders;
    for (const Layout& each : {layout, notebook_.page().layout}) {
      for (const Holder& holder : each.holders) {
        if (holder.promoted) holders.insert(holder.machine);
      }
    }
    health.holders.assign(holders.begin(), holders.end());
    std::vector<View> views;
    for (const Holder& holder : layout.holders) {
      const std::optional<View> view = peers_.view_of(holder.machine, Peers::other_silence);
      if (view && view->seat != holder.seat) health.restarted.push_back(holder.machine);
      views.push_back(view.value_or(View{.has_etcd = layout.etcd}));
    }
    health.healing = !health.restarted.empty() || !std::ranges::all_of(layout.holders, &Holder::promoted) ||
                     std::ranges::any_of(views, &View::doubts) ||
                     !choose_newcomers(views, peers_.outsiders(layout)).empty();
    if (layout.era != 0) health.backend = layout.holders.size() == 1 ? "file" : "mirror";
    if (layout.etcd) health.backend = "etcd";
    return health;
  }

  std::string give_up_on(const std::vector<std::string>& lost, bool force) {
    std::vector<Holder> holders = peers_.layout().holders;
    const bool known = !holders.empty();
    std::erase_if(holders, [&](const Holder& holder) {
      return std::ranges::count(lost, holder.machine) > 0 &&
             !peers_.view_of(holder.machine, Peers::other_silence);
    });
    if (known && holders.empty())
      return "no other machine has the catalog; start one of those, or give a new cluster empty folders";
    const json question{{"lost", lost}, {"force", force}};
    for (const Answer& answer : peers_.ask(holders, "give_up", question, now() + Peers::holder_silence)) {
      if (!answer.value || answer.value->get<std::string>().empty()) continue;
      (void)peers_.ask(holders, "give_up", {{"lost", json::array()}, {"force", false}},
                       now() + Peers::holder_silence);
      return *answer.value;
    }
    return "";
  }

  void stop() {
    if (stopped_.exchange(true)) return;
    network_.stop();
    pace_.quicken();
    for (std::thread& thread : threads_) thread.join();
    replica_.leave();
  }

 private:
  [[nodiscard]] Notebook::Page page() const { return {port_.port(), peers_.layout(), peers_.contacts()}; }

  void repeat(
      std::function<void()> action, std::function<bool()> is_urgent = [] { return false; }) {
    threads_.emplace_back([this, action = std::move(action), is_urgent = std::move(is_urgent)] {
      while (!stopped_) {
        try {
          action();
        } catch (const std::exception& failure) {
          replica_.note_trouble(failure.what());
        }
        const Duration usual_tick = replica_.view().seat.empty() ? other_tick : holder_tick;
        pace_.rest(is_urgent() ? Peers::calling_interval : usual_tick);
      }
    });
  }

  // The lock keeps an older page from being written after a newer.
  void update_notebook() {
    const std::scoped_lock lock(page_mutex_);
    notebook_.update(page());
  }

  json act(const std::string& verb, const json& question) {
    if (verb == "update_notebook") {
      update_notebook();
      return nullptr;
    }
    if (verb == "read") return router_.serve_read(question);
    if (verb == "relay_read") return router_.relay_read(question);
    if (verb == "write") return router_.serve_write(question);
    if (verb == "fetch") return replica_.fetch(question.at("offer"));
    if (verb == "entries_at") return replica_.entries_at(question);
    if (verb == "mend_log") return replica_.mend_log(question.at("offer"), question.at("entries"));
    if (verb == "volunteer") return replica_.volunteer(question.at("era"));
    if (verb == "seal") return replica_.seal(question.at("era"));
    if (verb == "is_at") {
      const std::shared_ptr<FileSeat> seat = replica_.file_seat(question.at("token"));
      return seat && seat->is_at(question.at("version"));
    }
    if (verb == "examine") {
      replica_.examine(true);
      return replica_.view().has_etcd;
    }
    if (verb == "give_up") {
      pace_.quicken();
      return steward_.give_up_on(question.at("lost"), question.at("force"));
    }
    if (verb == "found") {
      replica_.found(question.at("layout").get<Layout>(), question.at("table").get<Table>());
    } else if (verb == "expect_renewal") {
      steward_.expect(question.get<Renewal>());
    } else if (verb == "dismiss") {
      replica_.dismiss(question.at("offer"));
    } else if (verb == "enlist") {
      replica_.enlist(question.get<Layout>());
    } else if (verb == "mirror") {
      replica_.mirror(question.at("token"), question.at("version"),
                      question.at("writes").get<std::vector<Write>>());
    } else if (verb != "greet") {
      throw std::runtime_error("unknown request");
    }
    return nullptr;
  }

  const Options& options_;
  Network& network_;
  Pace pace_;
  const std::unique_ptr<OpenFile> lock_;
  Notebook notebook_;
  std::mutex page_mutex_;
  BoundPort port_;
  Peers peers_;
  Replica replica_;
  Router router_;
  Steward steward_;
  Scrubber scrubber_{options_.machine, peers_, replica_, router_};
  std::atomic<bool> stopped_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace

std::string last_era(const security::Credentials& credentials, const std::filesystem::path& dir) {
  Layout last;
  for (const char* name : {"records", "records.spare", "peers"}) {
    const std::optional<json> contents = CheckedFile(dir / name, credentials.cluster_id()).load();
    if (!contents) continue;
    if (const auto layout = contents->at("layout").get<Layout>(); layout.newer_than(last)) last = layout;
  }
  return last.era == 0 ? "" : fmt::format("{:08x}-{}", last.era, last.token);
}

class Service::Parts {
 public:
  Parts(const security::Credentials& credentials, Options given)
      : options(completed(std::move(given))),
        network(at_site() ? keeper::Tls(options.site_etcd.authority, options.site_etcd.client)
                          : keeper::Tls(credentials)) {
    if (at_site()) {
      network.log_in(options.site_etcd.user, options.site_etcd.password_file);
      site = std::make_unique<SiteCatalog>(credentials, options, network);
    } else {
      own = std::make_unique<OwnCatalog>(credentials, options, network);
    }
  }

  [[nodiscard]] bool at_site() const { return !options.site_etcd.endpoints.empty(); }

  const Options options;
  Network network;
  std::unique_ptr<SiteCatalog> site;  // exactly one of these two
  std::unique_ptr<OwnCatalog> own;
};

Service::Service(const security::Credentials& credentials, Options options)
    : parts_(std::make_unique<Parts>(credentials, std::move(options))) {}

Service::~Service() { stop(); }

Store& Service::store() { return parts_->own ? static_cast<Store&>(parts_->own->store()) : *parts_->site; }

Store& Service::unchecked_store() { return parts_->own ? store() : parts_->site->unchecked(); }

std::string Service::contact() const { return parts_->own ? parts_->own->contact() : ""; }

std::set<std::uint16_t> Service::etcd_ports() const {
  return parts_->own ? parts_->own->etcd_ports() : std::set<std::uint16_t>();
}

void Service::introduce(const std::string& contact) {
  if (parts_->own && !contact.empty()) parts_->own->peers().introduce(contact);
}

void Service::set_aloof(bool aloof) {
  if (parts_->own) parts_->own->peers().set_aloof(aloof);
}

void Service::begin_leaving() {
  if (parts_->own) parts_->own->begin_leaving();
}

void Service::set_allowance(Timeout allowance) {
  if (parts_->own) parts_->own->peers().set_allowance(allowance);
}

std::string Service::news() const {
  return parts_->own ? json(parts_->own->peers().layout()).dump() : parts_->site->news();
}

void Service::hear(const std::string& news) {
  if (news.empty()) return;
  parts_->own ? parts_->own->peers().adopt(json::parse(news).get<Layout>()) : parts_->site->hear(news);
}

void Service::suggest(const Move& move) {
  if (parts_->own) parts_->own->peers().suggest(move);
}

void Service::end_era(std::uint64_t era) {
  if (parts_->own) parts_->own->end_era(era);
}

Health Service::health() const {
  if (parts_->own) return parts_->own->health();
  return {"site etcd", parts_->options.site_etcd.endpoints, parts_->site->problem()};
}

bool Service::has_holder(const std::string& machine, const std::string& contact) const {
  const Layout layout = parts_->own ? parts_->own->peers().layout() : Layout{};
  const Holder* holder = layout.find(machine);
  return holder != nullptr && holder->contact == contact;
}

std::vector<Record> Service::stored_records(const std::string& prefix) const {
  return parts_->own ? parts_->own->stored_table().select(prefix, true) : std::vector<Record>();
}

std::string Service::last_contact_of(const std::string& machine) const {
  return parts_->own ? parts_->own->last_contact_of(machine) : "";
}

std::string Service::give_up_on(const std::vector<std::string>& lost, bool force) {
  return parts_->own ? parts_->own->give_up_on(lost, force) : parts_->site->give_up_on(lost, force);
}

void Service::note_forgotten(const std::vector<std::string>& machines) {
  if (!parts_->own) return;
  Peers& peers = parts_->own->peers();
  const auto ask_holders = [&](const char* verb) {
    (void)peers.ask(peers.layout().holders, verb, nullptr, now() + Peers::holder_silence);
  };
  // The note belongs to an era, so this machine first hears of the newest.
  ask_holders("greet");
  // Until a healer has removed a holder, a restart would wait for it. One that answers may never be removed.
  const Instant deadline = now() + removal_patience;
  const auto is_awaited = [&](const Holder& holder) {
    return std::ranges::count(machines, holder.machine) > 0 &&
           !peers.ask(holder, "greet", nullptr, now() + Peers::holder_silence).value;
  };
  while (std::ranges::any_of(peers.layout().holders, is_awaited) && parts_->network.rest(deadline))
    peers.hurry();
  peers.note_forgotten(machines);
  ask_holders("update_notebook");
}

void Service::vouch_for(const std::vector<Record>& records, Canvass canvass) {
  if (parts_->own) return parts_->own->store().vouch_for(canvass ? &records : nullptr);
  parts_->site->vouch_for(records, std::move(canvass));
}

bool Service::has_run_on(bool is_witness) {
  return parts_->own || (parts_->site->has_run_on() && is_witness);
}

void Service::stop() {
  parts_->own ? parts_->own->stop() : parts_->site->save();
  parts_->network.stop();
}

}  // namespace troth::catalog
