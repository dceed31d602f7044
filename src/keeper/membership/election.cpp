#include "keeper/membership/election.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "keeper/membership/ledger.hpp"
#include "keeper/membership/lineage.hpp"
#include "keeper/membership/link_check.hpp"
#include "keeper/membership/stored_timeline.hpp"
#include "security/ancestry.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;
using catalog::Status;

namespace {

constexpr Timeout hasty_timeout = 500ms;
constexpr Timeout longest_last_call = 1500ms;  // to a coordinator that has fallen silent
constexpr Timeout first_hello_timeout = 2 * usual_timeout;
// A member that spends long on one silent peer is given up by a coordinator that is elected meanwhile.
constexpr Timeout later_hello_timeout = 2s;
// Most readings of the leader's record are hasty, since a keeper that waits for the catalog seeks nobody
// else.
constexpr unsigned readings_to_a_patient_one = 4;
constexpr Timeout patient_reading = 4s;
constexpr std::size_t witnesses = 3;
constexpr std::size_t canvassed_at_once = 32;
constexpr unsigned max_relay_hops = 4;
constexpr unsigned max_claims = 20;
constexpr unsigned max_overthrows = 3;  // bids on one verdict, since the bidder is out of the tree meanwhile
// Keepers that hold no part of the catalog stand only after this many tries, to spare it a crowd.
constexpr unsigned outsiders_failures = 10;
constexpr Duration outsiders_delay = 3s;  // or this long, if the catalog answers them
constexpr Duration guide_patience = 10s;
constexpr Duration hint_patience = 6s;  // longer than one try through a relay that has gone
constexpr Duration abstention = 5s;
constexpr unsigned max_yields = 2;  // times that a newcomer leaves a link of the coordinator's to a guide
constexpr const char* guide_file = "guide";  // the address of the relay that this keeper was last under

// One that returns to a site's etcd finds its cluster there, so a silent peer must not hold it up.
bool needs_greeting(const Machine& machine) {
  return !machine.uses_site_etcd() || machine.config.cluster == not_yet_joined;
}

bool is_superseded(const Machine& machine, const Names& strangers) {
  const auto credentials = security::Credentials::load(machine.dir() / credentials_folder);
  return std::ranges::any_of(strangers, [&](const std::string& address) {
    const Endpoint stranger = parse_endpoint(address);
    return security::has_successor_at(stranger.host, stranger.port, credentials);
  });
}

void throw_if_expelled(const Json& answer) {
  if (answer.contains("expelled")) throw Expelled(answer["expelled"].get<std::string>());
}

// A keeper may exit before it has asked for the result, so the thread is not one that must be joined.
template <class Work>
auto begin_in_background(Work work) {
  const auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
  auto result = task->get_future();
  in_background([task] { (*task)(); });
  return result;
}

}  // namespace

Election::Election(Machine& machine, Tree& tree, catalog::Service& catalog, Reign reign)
    : machine_(machine),
      tree_(tree),
      catalog_(catalog),
      reign_(std::move(reign)),
      allowance_(tree.allowance()) {
  catalog_.set_allowance(2 * allowance_);
  for (const std::string& address : read_addresses(machine.dir() / guide_file)) {
    remote_ = true;
    set_guide(address, guide_patience);
  }
}

Duration Election::share_of(Duration whole) {
  return Duration(std::uniform_int_distribution<Duration::rep>(0, whole.count())(random_));
}

// The patience varies, so that a crowd does not run out of it together.
void Election::set_guide(std::string address, Duration patience) {
  guide_ = std::move(address);
  guided_until_ = now() + patience + share_of(2 * patience);
  catalog_.set_aloof(true);
}

void Election::try_guide() {
  if (attach(guide_, usual_timeout + allowance_, "") == Answer::followed) return;
  if (now() < guided_until_) return std::this_thread::sleep_for(Timeout(50 + random_() % 400));
  guide_.clear();
  machine_.leader_hint.await(share_of(allowance_));
}

void Election::greet_first() {
  try {
    greet();
  } catch (const Expelled&) {
    throw;
  } catch (const std::exception& error) {
    log_line(error.what());
  }
}

bool Election::greet() {
  // Its id must come from the catalog, and not from whoever answers.
  if (machine_.uses_site_etcd() && machine_.identity.id().empty()) return false;
  const Names addresses = known_addresses();
  const bool is_new = catalog_.health().backend.empty();
  // Machines that are started together arrive about as fast as one core can answer, so that the first of them
  // found the catalog while the rest are still coming.
  if (is_new && !addresses.empty())
    std::this_thread::sleep_for(share_of(allowance_for(machine_.config.founding_machines) / 2));
  const bool is_first = std::exchange(greeted_at_, now()) == Instant();
  std::size_t strangers = 0;
  std::string other_version;
  const auto answers = [&](const std::string& address) {
    try {
      return (is_new && greet_guide_from(address)) || say_hello(address, false);
    } catch (const NetworkError& error) {
      if (error.cause() == NetworkError::Cause::stranger) ++strangers;
      if (error.cause() == NetworkError::Cause::other_version) other_version = error.what();
      if (error.cause() == NetworkError::Cause::foreign && !rejoin_through(address, machine_, catalog_) &&
          foreigners_.insert(address).second)
        log_line(error.what());
      return false;
    }
  };
  greeted_ = addresses.empty() || std::ranges::any_of(addresses, answers);
  // A keeper that the upgrade has missed must not stop those that run.
  if (!greeted_ && !other_version.empty() && (is_new || is_first)) throw Expelled(other_version);
  // Once a member runs, one stranger may just have taken a dead peer's port.
  const std::size_t tolerated = is_new || is_first ? 0 : 1;
  if (strangers <= tolerated || strangers < addresses.size() || machine_.rekeyed) return greeted_;
  const std::string problem =
      addresses.front() +
      " does not accept these credentials: it belongs to another cluster, or they have been changed";
  // One that has run before waits for its peers, which call it from their new ports.
  if (is_new || (is_first && machine_.config.last_address.empty()) || is_superseded(machine_, addresses))
    throw Expelled(problem);
  if (foreigners_.insert(addresses.front()).second) log_line(problem);
  return false;
}

bool Election::greet_guide_from(const std::string& address) {
  const std::string guide = machine_.join_probe.ring(address, machine_.self.address);
  try {
    return !guide.empty() && say_hello(guide, true);
  } catch (const NetworkError&) {
    return false;
  }
}

bool Election::say_hello(const std::string& address, bool referred) {
  const Timeout timeout =
      members_ == 0 && needs_greeting(machine_) ? first_hello_timeout : later_hello_timeout + 2 * allowance_;
  auto other = std::make_shared<Connection>(machine_.tls, address, timeout);
  const Json answer = other->call("hello", {{"name", machine_.self.name},
                                            {"boot", machine_.self.boot},
                                            {"address", machine_.self.address},
                                            {"contact", catalog_.contact()},
                                            {"referred", referred}});
  throw_if_expelled(answer);
  if (answer.at("boot") == machine_.self.boot) {
    own_addresses_.push_back(address);
    return false;
  }
  if (!machine_.identity.adopt(answer.value("cluster", ""))) return false;
  was_admitted_ = true;
  if (answer.value("hears_coordinator", false)) guided_until_ = now();
  if (const std::string guide = answer.value("guide", ""); !guide.empty()) {
    set_guide(guide, answer.at("hears_coordinator") ? 1s : guide_patience);
    yields_left_ = max_yields;
    other->set_timeout(first_hello_timeout);
    if (guide == address) guide_connection_ = std::move(other);
  }
  catalog_.hear(answer.value("catalog", ""));
  catalog_.introduce(answer.at("contact"));
  return true;
}

Names known_peers(const Machine& machine) {
  Names addresses = read_addresses(machine.dir() / peers_file);
  addresses.insert(addresses.end(), machine.config.join.begin(), machine.config.join.end());
  return addresses;
}

Names Election::known_addresses() {
  Names addresses = known_peers(machine_);
  for (const std::string& own : own_addresses_) std::erase(addresses, own);
  std::ranges::sort(addresses);
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  std::ranges::shuffle(addresses, random_);
  return addresses;
}

void Election::run() {
  bool agreed = !machine_.uses_site_etcd();
  for (;;) {
    try {
      agreed = agreed || agree_with_site(machine_.identity, catalog_.unchecked_store());
      if (!agreed) {
        std::this_thread::sleep_for(50ms);
        continue;
      }
      // Both sides need each other's contact, whether or not this one can reach the catalog without.
      if (!greeted_ && !has_leader_hint()) greet();
      if (machine_.config.founding_machines == 1) machine_.identity.draw();
      if (machine_.identity
              .await(Timeout(50) +
                     std::chrono::ceil<Timeout>(share_of(std::min<Duration>((now() - lost_at_) / 2, 4s))))
              .empty()) {
        greeted_ = false;
        continue;
      }
      follow_leader_hint();
      if (!guide_.empty()) {
        try_guide();
        continue;
      }
      if (!give_way()) continue;
      const bool current = read_leader();
      if (!current) catalog_.set_aloof(false);
      current || leader_.term > 0 ? seek(current) : spare_founders();
      // A keeper that restarted with an empty disk has forgotten this one.
      if (!current && now() > greeted_at_ + 5s) greeted_ = false;
    } catch (const Expelled&) {
      throw;
    } catch (const std::exception& error) {
      log_line(error.what());
      std::this_thread::sleep_for(1s);
    }
  }
}

// The longer that a new catalog takes to open, the less often those who hold no part of it ask.
void Election::spare_founders() {
  if (holds_catalog()) {
    opening_since_ = now();
  } else {
    std::this_thread::sleep_for(share_of(std::min<Duration>((now() - opening_since_) / 2, 4s)));
  }
}

// Each search costs several handshakes, and a crowd's can starve the very election that they are waiting for.
bool Election::give_way() {
  if (!follows_hints()) return true;
  // A large cluster's relays are few, and if they are late, all their children become such a crowd.
  const Duration longest = allowance_ > 0ms && !remote_ ? 1500ms : 8s;
  return !machine_.leader_hint.await(share_of(std::min<Duration>(300ms + 2 * (now() - lost_at_), longest)));
}

// Holders ask the catalog instead, since they must be ready to stand.
void Election::follow_leader_hint() {
  const std::optional<Leader> leader = machine_.leader_hint.take();
  if (!leader || leader->term < leader_.term || !follows_hints()) return;
  set_guide(leader->address, hint_patience);
  guide_connection_.reset();
}

// Each further try of a keeper that has gone would cost a timeout, while the coordinator waits.
bool Election::has_leader_hint() const { return follows_hints() && machine_.leader_hint.await({}); }

bool Election::follows_hints() const {
  // One that lost its place before it had heard of the catalog cannot ask that.
  if (members_ > 0 && catalog_.health().backend.empty()) return true;
  return members_ >= crowd_size && !overthrow_ && !holds_catalog();
}

bool Election::holds_catalog() const {
  const Names holders = catalog_.health().holders;
  return holders.empty() || std::ranges::count(holders, machine_.self.name) > 0;
}

bool Election::read_leader() {
  const bool is_patient =
      ++failed_readings_ % readings_to_a_patient_one == 0 && !catalog_.health().backend.empty();
  const Instant asked_at = now();
  const catalog::Lookup lookup = catalog_.store().get(
      leader_key, (is_patient ? patient_reading : std::max(hasty_timeout, reading_limit_)) + allowance_);
  if (!catalog_.health().backend.empty()) machine_.identity.note_founded();
  if (lookup.status != Status::ok) return false;
  failed_readings_ = 0;
  reading_limit_ = std::min(patient_reading, 2 * std::chrono::ceil<Timeout>(now() - asked_at));
  const Leader leader =
      lookup.record.version == catalog::absent ? Leader{} : Json::parse(lookup.record.value).get<Leader>();
  if (leader.format > launch::protocol)
    throw std::runtime_error("the catalog was written by another version of Troth");
  if (leader.term != leader_.term) {
    failures_ = 0;
    overthrow_ = false;
  }
  leader_ = leader;
  led_term_ = 0;
  // A site's etcd goes on answering a keeper that the cluster has locked out.
  machine_.locked_out = machine_.uses_site_etcd() && leader.generation > machine_.generation;
  leader_version_ = lookup.record.version;
  moment_ = leader_version_ == catalog::absent ? Moment{security::random_hex(8)} : leader.moment;
  return true;
}

void Election::seek(bool current) {
  Answer answer = Answer::gone;
  bool asked_witnesses = true;
  if (leader_.term > 0 && leader_.boot != machine_.self.boot && !overthrow_) {
    // Silence was already judged by a link that knows the load. Without that, be patient.
    const bool fell_silent = silent_term_ == leader_.term;
    const Timeout timeout = (fell_silent ? hasty_timeout : usual_timeout) + allowance_;
    // Only its own children call it then, however large the cluster is, and their way there is open.
    answer =
        attach(leader_.address, fell_silent ? std::min(timeout, longest_last_call) : timeout, leader_.boot);
    if (answer == Answer::followed || has_leader_hint()) return;
    // Of a crowd, most need only wait for the election. Witnesses are for when none seems to be coming.
    const bool overdue = current && now() > lost_at_ + outsiders_delay;
    asked_witnesses = members_ < crowd_size || holds_catalog() || overdue || failures_ % 4 == 3;
    if (answer != Answer::busy && asked_witnesses && attach_elsewhere(timeout)) return;
  }
  ++failures_;
  // With a site's etcd no keeper is a holder, and each try of a silent coordinator takes seconds.
  const bool site_overdue =
      machine_.uses_site_etcd() && current && asked_witnesses && now() > lost_at_ + outsiders_delay;
  const bool eligible =
      site_overdue || holds_catalog() || leader_.boot == machine_.self.boot ||
      (asked_witnesses && (members_ < crowd_size ? failures_ > outsiders_failures : current));
  if (answer != Answer::busy && eligible) {
    if (may_stand(answer == Answer::silent)) return stand();
    overthrow_ = false;
  }
  std::this_thread::sleep_for(Timeout(5 + random_() % (20U << std::min(failures_, 5U))));
}

Election::Answer Election::attach(std::string address, Timeout timeout, const std::string& expected_boot) {
  Json request{{"name", machine_.self.name},
               {"address", machine_.self.address},
               {"boot", machine_.self.boot},
               {"term", std::max(leader_.term, led_term_)},
               {"version", machine_.loop.ask([&] { return tree_.version(); })},
               {"insists", failures_ > 2},
               {"waits", !guide_.empty()},
               {"yields", !guide_.empty() && yields_left_ > 0}};
  for (unsigned hop = 0; hop < max_relay_hops; ++hop) {
    try {
      std::shared_ptr<Connection> parent = std::exchange(guide_connection_, nullptr);
      if (!parent) parent = std::make_shared<Connection>(machine_.tls, address, timeout);
      const Json answer = parent->call("attach", request);
      throw_if_expelled(answer);
      if (hop == 0 && !expected_boot.empty() && answer.at("boot") != expected_boot) return Answer::gone;
      if (answer.contains("attached")) {
        follow(parent, address);
        return Answer::followed;
      }
      if (hop == 0 && answer.contains("abstains") && !answer.contains("relay")) return Answer::gone;
      if (answer.contains("reserved")) --yields_left_;
      if (!answer.contains("relay")) break;
      address = answer["relay"];
      timeout = usual_timeout + allowance_;
    } catch (const NetworkError& error) {
      // If it has been elected since the greeting, it is replaced, and cannot stand again.
      if (error.cause() == NetworkError::Cause::other_version && !was_admitted_) throw Expelled(error.what());
      if (hop > 0) break;
      return error.cause() == NetworkError::Cause::silent ? Answer::silent : Answer::gone;
    }
  }
  return Answer::busy;
}

bool Election::attach_elsewhere(Timeout timeout) {
  Names addresses = known_addresses();
  std::erase(addresses, leader_.address);
  addresses.resize(std::min(addresses.size(), witnesses));
  // Ask all at once whether they hear the coordinator, since some may be cut off as well.
  std::vector<std::future<bool>> hearing;
  for (const std::string& address : addresses) {
    // One that was down may be back, but must not hold up every election if it is not.
    const bool was_down = machine_.loop.ask([&] { return tree_.is_down(address); });
    hearing.push_back(begin_in_background([this, address, limit = was_down ? hasty_timeout : timeout] {
      try {
        return Connection(machine_.tls, address, limit).call("ping").value("hears_coordinator", false);
      } catch (const NetworkError&) {
        return false;
      }
    }));
  }
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    if (hearing[index].get() && attach(addresses[index], timeout, "") == Answer::followed) return true;
  }
  return false;
}

void Election::keep_up(const std::string& parent) {
  const bool was_remote = remote_;
  const std::string old_news = news_;
  machine_.loop.ask([&] {
    if (tree_.rooted()) remote_ = tree_.is_remote();
    if (tree_.hears_coordinator()) machine_.leader_hint.take();
    allowance_ = tree_.allowance();
    members_ = tree_.members();
    if (const Json* news = tree_.find(catalog_key)) news_ = *news;
  });
  if (news_ != old_news) catalog_.hear(news_);
  catalog_.set_aloof(remote_);
  catalog_.set_allowance(2 * allowance_);
  if (std::exchange(noted_parent_, parent) == parent && remote_ == was_remote) return;
  machine_.janitor.post([file = machine_.dir() / guide_file, remote = remote_, parent] {
    remote ? replace_file(file, parent + "\n") : discard(file);
  });
}

void Election::follow(const std::shared_ptr<Connection>& parent, const std::string& address) {
  failures_ = yields_left_ = 0;
  guide_.clear();
  cut_off_since_.reset();
  std::future<Loss> link = begin_in_background([this, parent] { return tree_.follow_parent(parent); });
  const std::shared_ptr<void> one_link_at_a_time(nullptr, [&](void*) {
    if (link.valid()) link.wait();
  });
  // A coordinator that is cut off from the catalog can do nothing. Replace it if the catalog answers here.
  for (unsigned ailing = 0; link.wait_for(1s) != std::future_status::ready;) {
    keep_up(address);
    ailing = !remote_ && machine_.loop.ask([&] { return tree_.ailing(); }) && read_leader() ? ailing + 1 : 0;
    const bool watches = holds_catalog() || (catalog_.health().backend == "site etcd" && !remote_);
    const std::string coordinator = machine_.loop.ask(
        [&] { return tree_.rooted() ? tree_.presence_of(tree_.last_coordinator()).address : ""; });
    const std::uint64_t term = machine_.loop.ask([&] { return tree_.version().term; });
    const bool unfit =
        watches && watch_.finds_unfit(term, coordinator, witness_addresses(), allowance_) && read_leader();
    if (unfit) log_line("neither this keeper nor another can work with the coordinator at " + coordinator);
    if (ailing < 3 && !unfit) continue;
    watch_.note_acted();
    overthrow_ = machine_.loop.ask([&] {
      tree_.leave_parent();
      return tree_.version().term == leader_.term;
    });
  }
  const Leader last = machine_.loop.ask([&] {
    const Presence presence = tree_.presence_of(tree_.last_coordinator());
    return Leader{.term = tree_.version().term, .boot = presence.boot, .address = presence.address};
  });
  keep_up(address);
  lost_at_ = now();
  if (last.term > leader_.term) leader_ = last;
  silent_term_ = link.get() == Loss::silent && !remote_ ? leader_.term : 0;
  if (remote_ && !last.address.empty()) set_guide(last.address, 0s);
}

Names Election::witness_addresses() {
  const Names holders = catalog_.health().holders;
  const Names known = known_addresses();
  return machine_.loop.ask([&] {
    Names addresses;
    const std::string coordinator = tree_.presence_of(tree_.last_coordinator()).address;
    const auto add = [&](const std::string& address) {
      if (address.empty() || address == machine_.self.address || address == coordinator ||
          std::ranges::count(addresses, address) > 0)
        return;
      addresses.push_back(address);
    };
    for (const std::string& holder : holders) add(tree_.presence_of(holder).address);
    for (const std::string& address : known) {
      if (addresses.size() < witnesses) add(address);
    }
    return addresses;
  });
}

bool Election::may_stand(bool leader_is_silent) {
  if (now() < abstain_until_ || !machine_.disk.obstacle().empty()) return false;
  if (machine_.locked_out) {
    abstain(locked_out_problem);
    return false;
  }
  // If no other has taken over by now, they are no better.
  if (machine_.stalls.is_stalling() && now() < lost_at_ + 2 * abstention) return false;
  if (machine_.leaves && now() < lost_at_ + abstention + allowance_) return false;
  if (!leader_is_silent || catalog_.health().backend == "file") return true;
  // A keeper whose own links are broken hears the same silence, and may still reach the catalog.
  if (!is_cut_off(machine_, witness_addresses(), hasty_timeout * 4 + allowance_)) return true;
  if (!cut_off_since_) cut_off_since_ = now();
  if (now() < *cut_off_since_ + cut_off_patience_) return false;
  // Those that it knows may all have gone. If not, it is soon deposed, and waits longer the next time.
  cut_off_since_.reset();
  cut_off_patience_ *= 2;
  return true;
}

// The catalog names this keeper, so the others wait for it until it says that they should not.
void Election::abstain(const std::string& reason) {
  log_line("cannot coordinate: " + reason);
  machine_.abstaining = true;
  abstain_until_ = now() + abstention;
}

// The board may be long out of date, as after a pause, so it says only whom to ask.
std::optional<Names> Election::canvass(std::uint64_t term, catalog::Whom whom) const {
  const Json board = machine_.loop.ask(
      [&] { return tree_.rooted() && tree_.version().term == term ? tree_.board() : Json(); });
  if (board.is_null()) return std::nullopt;
  const bool of_followers = whom == catalog::Whom::followers;
  Names news;
  std::deque<std::future<std::string>> asked;
  const auto await_all_but = [&](std::size_t left) {
    for (; asked.size() > left; asked.pop_front()) news.push_back(asked.front().get());
  };
  try {
    for (const auto& entry : board.get_ref<const Json::object_t&>()) {
      if (!entry.first.starts_with(member_prefix) ||
          entry.first == board_key(member_prefix, machine_.self.name) ||
          (of_followers && entry.second.at("state") == "down"))
        continue;
      asked.push_back(begin_in_background([caller = machine_.caller, entry, of_followers]() -> std::string {
        const auto& [key, member] = entry;
        const Json answer = caller.call(member.at("address"), "ping", {{"wants_catalog", true}}, 1s);
        if (board_key(member_prefix, answer.at("name")) != key ||
            (of_followers && answer.at("boot") != member.at("boot")))
          throw std::runtime_error("another keeper has answered");
        return answer.at("catalog");
      }));
      await_all_but(canvassed_at_once);
    }
    await_all_but(0);
  } catch (const std::exception&) {
    return std::nullopt;
  }
  return news;
}

void Election::stand() {
  if (machine_.uses_site_etcd() && !site_has_id(machine_.identity, catalog_.store()))
    return std::this_thread::sleep_for(100ms);
  machine_.abstaining = false;
  remote_ = false;
  catalog_.set_aloof(false);
  // If every write takes longer than a try, another claim would end in the same way.
  const auto is_own = [&] { return leader_.term == doubtful_term_ && leader_.boot == machine_.self.boot; };
  const bool has_won = is_own() && read_leader() && is_own();
  const std::uint64_t term =
      has_won ? leader_.term
              : std::max(leader_.term, machine_.loop.ask([&] { return tree_.version().term; })) + 1;
  const Member& self = machine_.self;
  const auto own_record = [&] {
    return to_text(Leader{.term = term,
                          .machine = self.name,
                          .boot = self.boot,
                          .address = self.address,
                          .generation = machine_.generation,
                          .moment = moment_});
  };
  const auto claim = [&] { return catalog_.store().put(leader_key, own_record(), leader_version_, 2s); };
  catalog::Outcome outcome = has_won ? catalog::Outcome{Status::ok, leader_version_} : claim();
  // Each of the coordinator's writes changes the version of its record.
  for (unsigned tries = 1; outcome.status == Status::conflict && tries < max_claims; ++tries) {
    if (const Leader rival = leader_;
        !read_leader() || leader_.term != rival.term || leader_.boot != rival.boot)
      break;
    outcome = claim();
  }
  if (outcome.status == Status::unknown) doubtful_term_ = term;
  if (outcome.status == Status::ok) doubtful_term_ = 0;
  // The fault that made the coordinator unfit may well keep the catalog from answering at once.
  if (outcome.status == Status::ok || failures_ >= max_overthrows) overthrow_ = false;
  if (outcome.status != Status::ok) return;
  catalog::Record record{leader_key, own_record(), outcome.version};
  catalog::Listing listing = catalog_.store().list("", listing_limit_);
  if (listing.status != Status::ok) {
    if (read_leader()) listing_limit_ *= 2;  // otherwise the fault was not its size
    return abstain("the catalog could not be read");
  }
  // The catalog may have begun another timeline since the claim.
  if (std::ranges::count(listing.records, record.value, &catalog::Record::value) == 0) return;
  catalog_.vouch_for(listing.records,
                     {.ask = [this, term](catalog::Whom whom) { return canvass(term, whom); },
                      .last_loss = [this] { return tree_.last_loss(); }});
  const std::shared_ptr<void> ending(nullptr, [this](void*) { catalog_.vouch_for({}, {}); });
  const Json witnessed = machine_.loop.ask([&] {
    const Json* const timeline = tree_.find(timeline_key);
    return timeline == nullptr ? Json() : *timeline;
  });
  try {
    if (!settle_timeline(catalog_, witnessed, record, listing.records)) return;
    log_line(fmt::format("coordinating, in term {}", term));
    led_term_ = term;
    reign_(record, listing.records);
  } catch (const Json::exception& damage) {
    return abstain(damage.what());
  }
  lost_at_ = now();
  log_line("no longer coordinating");
}

}  // namespace troth::keeper
