#include "keeper/seeker.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "keeper/ledger.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;
using catalog::Status;

namespace {

constexpr Timeout hasty_timeout = 500ms;
constexpr std::size_t witnesses = 3;
constexpr unsigned max_relay_hops = 4;
// Keepers that hold no part of the catalog stand only after this many tries, to spare it a crowd.
constexpr unsigned outsiders_failures = 10;

}  // namespace

Seeker::Seeker(Machine& machine, Tree& tree, catalog::Service& catalog, Reign reign)
    : machine_(machine), tree_(tree), catalog_(catalog), reign_(std::move(reign)) {}

bool Seeker::greet() {
  const Names addresses = known_addresses();
  greeted_at_ = now();
  std::size_t strangers = 0;
  greeted_ = addresses.empty() || std::ranges::any_of(addresses, [&](const std::string& address) {
               Json answer;
               try {
                 answer = Connection(machine_.tls, address)
                              .call("hello", {{"name", machine_.self.name},
                                              {"boot", machine_.self.boot},
                                              {"contact", catalog_.contact()}});
               } catch (const NetworkError& error) {
                 if (error.cause() == NetworkError::Cause::stranger) ++strangers;
                 return false;
               }
               if (answer.at("boot") == machine_.self.boot) return false;
               catalog_.introduce(answer.at("contact"));
               return true;
             });
  if (strangers > 0 && strangers == addresses.size()) {
    throw Refusal(addresses.front() + " does not accept these credentials: it belongs to another cluster");
  }
  return greeted_;
}

Names Seeker::known_addresses() {
  Names addresses = read_addresses(machine_.dir() / peers_file);
  addresses.insert(addresses.end(), machine_.config.join.begin(), machine_.config.join.end());
  std::erase(addresses, machine_.self.address);
  std::ranges::shuffle(addresses, random_);
  return addresses;
}

void Seeker::run() {
  for (;;) {
    try {
      // Both sides need each other's contact, whether or not this one can reach the catalog without.
      if (!greeted_) greet();
      const bool current = read_leader();
      if (current || leader_.term > 0) seek();
      // A keeper that restarted with an empty disk has forgotten this one.
      if (!current && now() > greeted_at_ + 5s) greeted_ = false;
    } catch (const std::exception& error) {
      log_line(error.what());
      std::this_thread::sleep_for(1s);
    }
  }
}

bool Seeker::read_leader() {
  const catalog::Lookup lookup = catalog_.store().get(leader_key, 500ms);
  if (lookup.status != Status::ok) return false;
  const Leader leader =
      lookup.record.version == catalog::absent ? Leader{} : Json::parse(lookup.record.value).get<Leader>();
  if (leader.format != format_version)
    throw std::runtime_error("the catalog was written by another version of Troth");
  if (leader.term != leader_.term) {
    failures_ = 0;
    overthrow_ = false;
  }
  leader_ = leader;
  leader_version_ = lookup.record.version;
  return true;
}

void Seeker::seek() {
  Answer answer = Answer::gone;
  if (leader_.term > 0 && leader_.boot != machine_.self.boot && !overthrow_) {
    // Silence was already judged by a link that knows the load. Without that, be patient.
    const Timeout timeout = silent_term_ == leader_.term ? hasty_timeout : usual_timeout;
    answer = attach(leader_.address, timeout, leader_.boot);
    if (answer == Answer::followed) return;
    if (answer != Answer::busy && attach_elsewhere(timeout)) return;
  }
  ++failures_;
  const Names holders = catalog_.health().holders;
  const bool eligible = holders.empty() || std::ranges::count(holders, machine_.self.name) > 0 ||
                        leader_.boot == machine_.self.boot || failures_ > outsiders_failures;
  if (answer != Answer::busy && eligible) return stand();
  std::this_thread::sleep_for(Timeout(5 + random_() % (20U << std::min(failures_, 5U))));
}

Seeker::Answer Seeker::attach(std::string address, Timeout timeout, const std::string& expected_boot) {
  Json request{{"name", machine_.self.name},
               {"address", machine_.self.address},
               {"boot", machine_.self.boot},
               {"term", leader_.term},
               {"version", machine_.loop.ask([&] { return tree_.version(); })},
               {"insists", failures_ > 2}};
  for (unsigned hop = 0; hop < max_relay_hops; ++hop) {
    try {
      const auto parent = std::make_shared<Connection>(machine_.tls, address, timeout);
      const Json answer = parent->call("attach", request);
      if (hop == 0 && !expected_boot.empty() && answer.at("boot") != expected_boot) return Answer::gone;
      if (answer.contains("attached")) {
        follow(parent);
        return Answer::followed;
      }
      if (!answer.contains("relay")) break;
      address = answer["relay"];
      timeout = usual_timeout;
    } catch (const NetworkError& error) {
      if (hop > 0) break;
      return error.cause() == NetworkError::Cause::silent ? Answer::silent : Answer::gone;
    }
  }
  return Answer::busy;
}

bool Seeker::attach_elsewhere(Timeout timeout) {
  Names addresses = known_addresses();
  std::erase(addresses, leader_.address);
  addresses.resize(std::min(addresses.size(), witnesses));
  // Ask all at once whether they hear the coordinator, since some may be cut off as well.
  std::vector<std::future<bool>> hearing;
  for (const std::string& address : addresses) {
    hearing.push_back(std::async(std::launch::async, [&] {
      try {
        return Connection(machine_.tls, address, timeout).call("ping").value("hears_coordinator", false);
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

void Seeker::follow(const std::shared_ptr<Connection>& parent) {
  failures_ = 0;
  std::future<Loss> link = std::async(std::launch::async, [&] { return tree_.follow_parent(parent); });
  // A coordinator that is cut off from the catalog can do nothing. Replace it if the catalog answers here.
  for (unsigned ailing = 0; link.wait_for(1s) != std::future_status::ready;) {
    ailing = machine_.loop.ask([&] { return tree_.ailing(); }) && read_leader() ? ailing + 1 : 0;
    if (ailing < 3) continue;
    overthrow_ = machine_.loop.ask([&] {
      tree_.leave_parent();
      return tree_.version().term == leader_.term;
    });
  }
  silent_term_ = link.get() == Loss::silent ? leader_.term : 0;
}

void Seeker::stand() {
  overthrow_ = false;
  const std::uint64_t term =
      std::max(leader_.term, machine_.loop.ask([&] { return tree_.version().term; })) + 1;
  const Member& self = machine_.self;
  catalog::Record record{
      leader_key,
      to_text(Leader{.term = term, .machine = self.name, .boot = self.boot, .address = self.address})};
  const catalog::Outcome outcome = catalog_.store().put(leader_key, record.value, leader_version_, 2s);
  if (outcome.status != Status::ok) return;
  record.version = outcome.version;
  const catalog::Listing listing = catalog_.store().list("", 20s);
  if (listing.status != Status::ok) return;
  log_line(fmt::format("coordinating, in term {}", term));
  reign_(record, listing.records);
  log_line("no longer coordinating");
}

}  // namespace troth::keeper
