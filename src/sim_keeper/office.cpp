#include "sim_keeper/office.hpp"

#include <fmt/format.h>

#include "keeper/membership/stored_timeline.hpp"
#include "sim_keeper/cluster.hpp"
#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

using catalog::Status;

namespace {

constexpr Duration leavers_abstention = 5s;
constexpr unsigned most_ailing_ticks = 10;

// The boot of the keeper that answers there, or "".
std::string boot_at(const Network& network, const std::string& address, Timeout timeout) try {
  return network.call(address, "ping", Json::object(), timeout).at("boot");
} catch (const NetworkError&) {
  return "";
}

}  // namespace

Office::Office(Keeper& keeper)
    : keeper_(keeper),
      config_{.etcd_endpoints = {"model"}},
      caller_(std::make_shared<Caller::State>(Caller::State{keeper.cluster.network})),
      host_(make_host()) {}

Host Office::make_host() {
  const Network& network = keeper_.cluster.network;
  return {.self = keeper_.self,
          .config = config_,
          .caller = caller_,
          .loop = keeper_.loop,
          .leaves = leaves,
          .abstaining = abstaining_,
          .cluster = [] { return "model"; },
          .probe =
              [&network](const Member& member, const Json&, Timeout timeout, const auto& then,
                         const Action& on_life) {
                in_background([=, &network] {
                  std::string boot;
                  // A connection that is reset gets further tries.
                  for (const Instant began = now(); boot.empty() && now() < began + 15ms; sleep_for(5ms))
                    boot = boot_at(network, member.address, timeout);
                  if (!boot.empty()) on_life();
                  then(!boot.empty() && (member.boot.empty() || boot == member.boot));
                });
              },
          .try_link =
              [&network](const std::string& address, Timeout timeout, Scrutiny) {
                return boot_at(network, address, timeout).empty() ? LinkState::broken : LinkState::sound;
              },
          .download =
              [&network](const std::string& address, const Blob& blob, const Sink& sink) {
                const Json answer = network.call(address, "fetch", {{"hash", blob.hash}});
                if (answer.contains("bytes")) sink(answer["bytes"].get<std::string>());
                return answer.contains("bytes");
              }};
}

void Office::tick() {
  if (coordinator_) return coordinator_->tick();
  ailing_ticks_ =
      keeper_.board.hears_of_ailing() && !keeper_.process.machine->is_cut_off ? ailing_ticks_ + 1 : 0;
  if (ailing_ticks_ > most_ailing_ticks && keeper_.cluster.catalog.answers()) overthrow();
  if (keeper_.board.is_rooted() || std::exchange(is_seeking_, true)) return;
  lost_at_ = now();
  start_thread(keeper_.process, {}, [this] {
    for (Duration pause = 40ms; !keeper_.board.is_rooted(); pause = std::min<Duration>(2 * pause, 640ms)) {
      try {
        seek();
      } catch (const std::runtime_error& failure) {
        log_line(failure.what());
      }
      sleep_for(dice().up_to(pause));
    }
    is_seeking_ = false;
  });
}

void Office::overthrow() {
  if (coordinator_ || !keeper_.board.is_rooted()) return;
  overthrows_ = true;
  keeper_.board.leave_parent();
}

void Office::seek() {
  const catalog::Lookup lookup = keeper_.cluster.catalog.get(catalog::leader_key, 500ms);
  const bool is_first = lookup.record.version == catalog::absent;
  if (lookup.status == Status::ok)
    leader_ = is_first ? Leader{.moment = {security::random_hex(8)}}
                       : Json::parse(lookup.record.value).get<Leader>();
  if (!std::exchange(overthrows_, false) && !leader_.boot.empty() && leader_.boot != keeper_.self.boot &&
      attach(leader_))
    return;
  if (lookup.status == Status::ok && (!leaves || now() > lost_at_ + leavers_abstention))
    stand(leader_, lookup.record.version);
}

bool Office::attach(const Leader& leader) try {
  const Json answer = keeper_.cluster.network.call(leader.address, "attach", Json::object(), 2s);
  if (answer.at("boot") != leader.boot || answer.at("abstains")) return false;
  Keeper* const other = keeper_.cluster.machines.at(leader.address).keeper;
  if (other != nullptr && other->board.leads() && other->board.version().term >= leader.term)
    keeper_.board.attach_to(other->board);
  return true;
} catch (const NetworkError&) {
  return false;
}

Json Office::describe() const {
  return {{"boot", keeper_.self.boot}, {"abstains", abstaining_ && !coordinator_}};
}

void Office::stand(Leader leader, catalog::Version version) {
  MemoryCatalog& catalog = keeper_.cluster.catalog;
  abstaining_ = false;
  leader.term = std::max(leader.term, keeper_.board.version().term) + 1;
  leader.machine = leader.address = keeper_.self.name;
  leader.boot = keeper_.self.boot;
  const catalog::Outcome outcome = catalog.put(catalog::leader_key, to_text(leader), version, 2s);
  if (outcome.status != Status::ok) return;
  catalog::Record record{catalog::leader_key, to_text(leader), outcome.version};
  catalog::Listing listing = catalog.list("", 2s);
  if (std::ranges::count(listing.records, record.value, &catalog::Record::value) == 0) return;
  const Json* const witnessed = keeper_.board.find(timeline_key);
  if (!settle_timeline(catalog, witnessed == nullptr ? Json() : *witnessed, record, listing.records)) return;
  log_line(fmt::format("coordinating, in term {}", leader.term));
  leader_.term = leader.term;  // its predecessor may still reign, with a board that is out of date
  const Action on_deposed = [this, term = leader.term] {
    keeper_.loop.post([this, term] {
      if (!coordinator_ || keeper_.board.version().term != term) return;
      log_line("no longer coordinating");
      coordinator_.reset();
    });
  };
  coordinator_ = std::make_unique<Coordinator>(host_, keeper_.board, catalog, record,
                                               Coordinator::parse(listing.records), on_deposed);
}

Json Office::coordinate(const Json& request) {
  const Json again{{"again", "there is no coordinator"}};
  if (!coordinator_)
    return keeper_.board.is_rooted() ? Json{{"redirect", keeper_.board.last_coordinator()}} : again;
  if (request.at("type") == "submit" &&
      !keeper_.files.find(request.at("submission").at("program").at("hash")))
    return {{"missing", keeper_.self.name}};
  // The caller hears when the reply is given, or dropped.
  const auto answer = std::make_shared<std::optional<Json>>();
  const auto conclude = [answer](Json given) {
    if (!*answer) *answer = std::move(given);
    wake(answer.get());
  };
  keeper_.loop.post([this, request, conclude, again] {
    const std::shared_ptr<void> dropped(nullptr, [=](void*) { conclude(again); });
    if (coordinator_)
      coordinator_->handle(request, [conclude, dropped](Json given) { conclude(std::move(given)); });
  });
  park(answer.get(), now() + usual_timeout);
  return answer->value_or(again);
}

}  // namespace troth::keeper::simulated
