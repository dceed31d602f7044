#include "keeper/node/checkpoint_copier.hpp"

#include <algorithm>

namespace troth::keeper {

struct CheckpointCopier::State {
  Machine& machine;
  std::string job;
  std::string token;
  Names partners;
  std::size_t wanted;

  std::mutex mutex;
  std::weak_ptr<Connection> current;
  bool cancelled = false;

  void secure(std::vector<SavedPart> parts) {
    if (parts.front().token == token) machine.checkpoints.measure(job, parts);
    machine.checkpoints.add(job, token, parts);
    std::size_t made = 0;
    std::string refusal;
    for (std::size_t next = 0; next < partners.size() && made < wanted; ++next) {
      try {
        send(partners[next], parts);
        // Stay with this one, which has the files that later parts reuse.
        std::swap(partners[made++], partners[next]);
      } catch (const std::system_error&) {
        throw;  // this machine's own trouble, such as a part that was abandoned and deleted meanwhile
      } catch (const std::exception& error) {
        refusal = error.what();
      }
    }
    if (made == 0 && wanted != 0) throw std::runtime_error("no second machine took a copy: " + refusal);
    machine.checkpoints.sync(job, parts);
  }

  // Damage on the way breaks the connection. The next one carries only the files that have not arrived.
  void send(const std::string& address, const std::vector<SavedPart>& parts) {
    for (int tries_left = 4;;) {
      try {
        return send_once(address, parts);
      } catch (const NetworkError& error) {
        if (--tries_left == 0 || error.cause() != NetworkError::Cause::closed) throw;
      }
    }
  }

  void send_once(const std::string& address, const std::vector<SavedPart>& parts) {
    const auto partner = std::make_shared<Connection>(machine.tls, address);
    partner->set_timeout(bulk_timeout);
    {
      const std::lock_guard lock(mutex);
      if (cancelled) return;
      current = partner;
    }
    machine.checkpoints.send(*partner, job, token, parts, wanted);
  }
};

CheckpointCopier::CheckpointCopier(Machine& machine, std::string job, std::string token, Names partners,
                                   std::size_t wanted)
    : state_(new State{machine, std::move(job), std::move(token), std::move(partners), wanted}) {}

CheckpointCopier::~CheckpointCopier() {
  const std::lock_guard lock(state_->mutex);
  state_->cancelled = true;
  if (const auto connection = state_->current.lock()) connection->interrupt();
}

void CheckpointCopier::secure(std::vector<SavedPart> parts, Then then) {
  queue_.post([state = state_, parts = std::move(parts), then = std::move(then)] {
    try {
      state->secure(parts);
      then("", false);
    } catch (const std::exception& error) {
      then(error.what(), dynamic_cast<const DamagedFile*>(&error) != nullptr);
    }
  });
}

}  // namespace troth::keeper
