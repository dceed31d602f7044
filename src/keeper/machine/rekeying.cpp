#include "keeper/machine/rekeying.hpp"

#include "catalog/checked_value.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;
using security::Credentials;

namespace {

constexpr Duration protection = 10s;
constexpr const char* trial_folder = "credentials.trial";
constexpr const char* reserved_file = "rekey.reserved";

std::string claimant_of(const Json& request) { return request.value("claimant", ""); }

}  // namespace

Rekeying::Rekeying(Machine& machine) : machine_(machine) {
  discard(machine.dir() / trial_folder);
  const std::string stored = read_text(machine.dir() / reserved_file).value_or("");
  if (const auto text = catalog::strip_checksum(reserved_file, stored, false)) reserved_ = std::stoull(*text);
}

// Once some keeper runs with a command's set, its rivals cannot claim all, and it may go on.
bool Rekeying::is_overtaken(const Json& request) const {
  return !claimant_.empty() && claimant_ != claimant_of(request) && !request.value("in_use", false);
}

void Rekeying::grant(const Json& request) {
  claimant_ = claimant_of(request);
  protected_until_ = std::max(protected_until_, now() + protection);
}

Json Rekeying::claim(const Json& request) {
  const std::lock_guard lock(mutex_);
  if (is_overtaken(request) && now() < protected_until_) return {{"rival", claimant_}};
  if (request.value("generation", reserved_) > reserved_) {
    reserved_ = request["generation"];
    replace_whole_file(machine_.dir() / reserved_file,
                       catalog::add_checksum(reserved_file, std::to_string(reserved_)));
  }
  const fs::path trial = machine_.dir() / trial_folder;
  const std::shared_ptr<void> ending(nullptr, [&](void*) { discard(trial); });
  Credentials::create(trial / credentials_folder);
  grant(request);
  try {
    return {{"generation",
             std::max(reserved_, Credentials::load(machine_.dir() / credentials_folder).generation())}};
  } catch (const std::runtime_error&) {
    return {{"generation", std::max(reserved_, machine_.generation)}};  // the new set may mend that
  }
}

Json Rekeying::take(const Json& request) {
  const std::lock_guard lock(mutex_);
  if (is_overtaken(request)) return {{"rival", claimant_}};
  const std::string packed = request.at("credentials");
  if (Credentials::unpack(packed, machine_.dir() / credentials_folder).pack() != packed) {
    if (request.value("in_use", true)) throw Refusal("it has credentials from a later change");
    return {{"rival", "another folder"}};
  }
  grant(request);
  return Json::object();
}

void Rekeying::allow_restart(const Json& request) {
  const std::lock_guard lock(mutex_);
  if (is_overtaken(request)) throw Refusal("another troth rekey has taken over");
  grant(request);
  protected_until_ = Instant::max();
}

bool has_missed_rekey(const Machine& machine, const Names& peers) {
  unsigned refusals = 0;
  for (const std::string& address : peers) {
    try {
      if (Connection(machine.tls, address, 2s).call("ping").at("boot") != machine.self.boot) return false;
    } catch (const NetworkError& error) {
      if (error.cause() != NetworkError::Cause::stranger) return false;
      ++refusals;
    }
  }
  // A change needs a catalog of three to go on without a holder. One stranger may just have a dead one's
  // port.
  return refusals > 1 &&
         Credentials::load(machine.dir() / credentials_folder).generation() == machine.generation;
}

}  // namespace troth::keeper
