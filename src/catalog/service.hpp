// One machine's share of the catalog. Every keeper owns one, and uses its store() wherever the records are.
//
// The services of a cluster find each other, watch each other and move the records by themselves:
//   one machine    a file
//   two machines   a file on each, written together; it stalls while either is away
//   three or more  three or five etcd members, which are child processes that die with their keeper
// All that a keeper does for them is to carry one contact() to a new machine's introduce().
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "catalog/access.hpp"
#include "security/credentials.hpp"

namespace troth::catalog {

enum class Start {
  create,  // The first machine of a new cluster. Never pass this for a cluster that has run before, since
           // with an empty disk it makes a second catalog. With a disk that has one, it means `resume`.
  resume,  // Restarted, with no other machine named. It looks for the ones that its disk remembers.
  join,    // New or returning, with any disk. It waits for introduce(), or for a remembered machine.
};

// Both ends are included. The default takes any free ports. A service uses up to three.
struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
};

// An etcd that the site runs. Troth's keys go under /troth/CLUSTER_ID/.
struct SiteEtcd {
  std::vector<std::string> endpoints;  // "https://host:port"; empty means that the keepers hold the catalog
  std::filesystem::path authority;
  security::CertificateFiles client;
  std::string user;  // optional, with the next
  std::filesystem::path password_file;
};

// See split.hpp.
struct Split {
  std::string id;                 // of the new cluster
  std::string former;             // that of the cluster which it came from
  std::vector<std::string> left;  // the machines that the operator gave up on
  std::uint64_t era = 0;          // of the layout that it was founded from
  std::uint64_t revision = 0;
};

// What the catalog knows of its latest writes, when it cannot show that it has them all.
enum class Lapse : std::uint8_t {
  possible,  // it goes on from disks, which may have been restored, or without most of its holders
  certain,   // it lacks some, and the operator has told it to go on
};

struct Options {
  std::filesystem::path dir;          // for this service alone; made if missing
  std::string machine;                // unique in the cluster, and the same after a restart
  std::string address = "127.0.0.1";  // the IP address at which other machines reach this one
  std::string translated_to;          // where to listen, if that is on no interface here
  std::string failure_domain;         // optional
  PortRange ports;
  Start start = Start::join;

  // How many machines are being started together, if known. With `create`, the catalog is unavailable
  // until that many (or five) have been introduced, and then begins in its final form. So do not make
  // the exchange of contacts wait for the store.
  std::uint32_t expected_machines = 1;
  std::function<bool()> may_create;  // optional; `create` waits while this says no

  std::string etcd_program = "etcd";  // a path, or a name to find on PATH
  SiteEtcd site_etcd;
  // Optional. The id of this machine's cluster, or "" while it has none. Services deal only with their own.
  std::function<std::string()> cluster;
  // Makes `cluster` give the last one's id from now on, or throws. Without it a cluster is never split.
  std::function<void(const std::vector<Split>&)> follow_splits;
  std::function<void(const std::string&)> log;  // optional; one line for each event; called from any thread
  // Optional. "", or why the catalog must not go on from those records without the machines that were lost.
  std::function<std::string(const std::vector<Record>&, const std::vector<std::string>& lost)> objection;
  // Optional. Sums up what must not be lost of those records, and may throw. By default that is all of them.
  std::function<std::string(const std::vector<Record>&)> digest;
  // Optional. While a key begins with this, the files keep room for any transaction on a full disk.
  std::string erasable;
  // Optional. What to change in the records of that era before a new one is founded on them, and may throw.
  std::function<std::vector<Write>(const std::vector<Record>&, std::uint64_t era)> tidy;
  // Optional. What to change in those records before they answer anyone again, and may throw.
  std::function<std::vector<Write>(const std::vector<Record>&, Lapse)> note_lapse;
};

enum class Whom : std::uint8_t {
  machines,   // all the others that are listed
  followers,  // those that count as up, each in the process that was last heard
};

// What a leader can learn of the other machines.
struct Canvass {
  // Asks them for their news(), now. None if one of them does not answer.
  std::function<std::optional<std::vector<std::string>>(Whom)> ask;
  std::function<std::chrono::steady_clock::time_point()> last_loss;  // when it last lost a follower

  explicit operator bool() const { return ask != nullptr; }
};

// Names the last era that a service's folder knows of, or is "". No other catalog has an era of that name,
// and a later era's sorts after it.
[[nodiscard]] std::string last_era(const security::Credentials& credentials,
                                   const std::filesystem::path& dir);

// Every method may be called from any thread. Only those of the stores, has_run_on(), give_up_on() and
// note_forgotten() wait.
class Service final : public Access {
 public:
  // Starts listening and returns at once. Throws std::runtime_error if the folder or a port is unusable.
  Service(const security::Credentials& credentials, Options options);

  // Calls stop(). No call may still be running.
  ~Service() override;

  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;

  [[nodiscard]] Store& store() override;
  // The same, but a site's etcd answers here even if it has lost writes that this machine knows of.
  [[nodiscard]] Store& unchecked_store();

  // Where other services reach this one. It stays the same across restarts if the port is free.
  [[nodiscard]] std::string contact() const;

  // The ports kept for its etcd. While that is not listening, a socket with SO_REUSEADDR could take them.
  [[nodiscard]] std::set<std::uint16_t> etcd_ports() const;

  // Tells this service of another machine's contact(). One live machine of the cluster is enough, and
  // repeats and dead contacts are harmless.
  void introduce(const std::string& contact);

  // Every machine greets the holders, so as to follow the catalog and be at hand to replace one. In a large
  // cluster most must not. An aloof machine keeps up only by hear(), but store() works as ever.
  void set_aloof(bool aloof);
  // This machine will soon stop. It takes no new seat, and gives up the one that it has if others can go on.
  void begin_leaving();
  // How much longer than usual a silent member is kept.
  void set_allowance(Timeout allowance) override;
  // Where this service believes the catalog to be, in a form for another's hear(). Old news is harmless.
  [[nodiscard]] std::string news() const override;
  void hear(const std::string& news);

  // It is made once the first holder and the newcomer have both been told, and while all holders work.
  void suggest(const Move& move);
  // Has that era of the keepers' own etcd give way to another, whose files have no trace of what was erased.
  // That is done once the first holder has been told, and while all holders work.
  void end_era(std::uint64_t era);

  [[nodiscard]] Health health() const override;
  // Whether `machine` is one of Health::holders, and had that contact() when it became one.
  [[nodiscard]] bool has_holder(const std::string& machine, const std::string& contact) const;
  // What this machine's disk has under that prefix, however old, as far as it can be read.
  [[nodiscard]] std::vector<Record> stored_records(const std::string& prefix) const;
  // The contact() that `machine` had when this one last heard it, or "".
  [[nodiscard]] std::string last_contact_of(const std::string& machine) const;

  // The operator's override: the `lost` machines' disks will never return, so rebuild without them.
  // Writes that only they had are lost. Any live machine may be told. Without `force`, nothing is rebuilt
  // against Options::objection or without most of the voters, and a later call returns why; otherwise it
  // returns "".
  // A site's etcd is named by an endpoint, and is then taken as it is.
  [[nodiscard]] std::string give_up_on(const std::vector<std::string>& lost, bool force);

  // The operator has given up those machines while the catalog worked. If they return with writes from before
  // a restore, they do not stop it. It waits up to 20 s for the holders among them to be removed.
  void note_forgotten(const std::vector<std::string>& machines);

  // Says that these are all the records, and that from now on only this machine writes, one transaction at a
  // time. Each write to an etcd then stores their sum. If a site's etcd then comes back from a snapshot, what
  // it lacks is written again, provided that no other machine has heard of a later writer. If it restarts
  // while a follower may have had another leader, writes throw std::runtime_error from then on. An empty
  // `canvass` ends all that.
  void vouch_for(const std::vector<Record>& records, Canvass canvass);

  // For a new leader, once it has read all the records. False if they may be from a backup, and
  // Options::note_lapse has not been told. That happens only in a site's etcd, whose disks no service takes
  // up. `is_witness` says that this process has served under the last leader's timeline.
  [[nodiscard]] bool has_run_on(bool is_witness) override;

  // Stops etcd and every thread. Calls on store(), running or later, return soon, and not with `ok`.
  void stop();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace troth::catalog
