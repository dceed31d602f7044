#include "folder/identity.hpp"

#include <fmt/format.h>

#include "security/credentials.hpp"

namespace troth::keeper {

namespace {

constexpr std::chrono::seconds listening_time{2};

}  // namespace

ClusterIdentity::ClusterIdentity(fs::path dir, Config config, Tls tls)
    : dir_(std::move(dir)), tls_(std::move(tls)), config_(std::move(config)) {
  if (config_.cluster != not_yet_joined) tls_.set_cluster(config_.cluster);
}

std::string ClusterIdentity::await(Timeout patience) {
  if (!id().empty()) return id();
  std::unique_lock lock(mutex_);
  adopted_.wait_for(lock, patience, [this] { return !id().empty(); });
  return id();
}

bool ClusterIdentity::adopt(const std::string& id) {
  if (id.empty()) return false;
  const std::lock_guard lock(mutex_);
  // A founder of several makes no catalog before it has heard from them, and so from any that has one.
  if (config_.cluster == not_yet_joined)
    take(id, config_.founding_machines > 1 ? config_.founding_machines : 0);
  return config_.cluster == id;
}

void ClusterIdentity::catch_up(const std::string& id) {
  const std::lock_guard lock(mutex_);
  take(id, 0);
}

void ClusterIdentity::draw() {
  const std::lock_guard lock(mutex_);
  // On a port that the kernel chose, no Recall can find it.
  const bool may_be_called = !config_.join.empty() || !config_.listen.empty() || config_.ports.first != 0;
  const bool has_listened = !may_be_called || std::chrono::steady_clock::now() > began_ + listening_time;
  if (has_listened && founding_ && config_.cluster == not_yet_joined)
    take(security::random_hex(8), config_.founding_machines);
}

void ClusterIdentity::take(const std::string& id, std::uint32_t founding_machines) {
  Config joined = config_;
  joined.cluster = id;
  joined.founding_machines = founding_machines;
  save_config(dir_, joined);
  config_ = joined;
  founding_ = founding_machines > 0;
  if (id != not_yet_joined) tls_.set_cluster(id);
  adopted_.notify_all();
}

void ClusterIdentity::note_started(bool founder) {
  const std::lock_guard lock(mutex_);
  take(config_.cluster, founder ? config_.founding_machines : 0);
}

void ClusterIdentity::note_founded() {
  if (founding_) note_started(false);
}

bool has_namesake_at(const Tls& tls, const std::string& address, const std::string& name,
                     const std::string& boot) {
  try {
    const Json other = Connection(tls, address, std::chrono::seconds(1)).call("ping");
    return other.at("name") == name && other.at("boot") != boot;
  } catch (const NetworkError&) {
    return false;
  }
}

void refuse_clone(const Tls& tls, const fs::path& dir, const Config& config) {
  if (config.last_address.empty() || !has_namesake_at(tls, config.last_address, config.name, "")) return;
  throw Expelled(fmt::format(
      "{} is a copy of the folder of {}, which is running at {}; give a new machine an empty folder",
      dir.string(), config.name, config.last_address));
}

}  // namespace troth::keeper
