#include "keeper/node/checkpoint_copier.hpp"

#include <algorithm>
#include <future>

#include "keeper/node/file_streams.hpp"

namespace troth::keeper {

using Purpose = FileStreams::Purpose;

struct CheckpointCopier::State {
  // Less than this is sent with its parts, which saves a connection.
  static constexpr std::uint64_t least_streamed_bytes = std::uint64_t{4} << 20;

  Machine& machine;
  std::string job;
  std::string token;
  Names partners;  // only the queue's thread changes it, and under the mutex
  std::size_t wanted;

  std::map<std::uint32_t, FileSizes> synced;  // the files of each domain's last part
  std::map<std::string, std::string> hashes;  // of files that went ahead of parts which are yet to come
  std::map<std::string, std::pair<std::shared_ptr<Connection>, Instant>> lingering;  // by address

  std::mutex mutex;
  std::weak_ptr<Connection> current;
  std::map<std::string, std::shared_ptr<FileStreams>> streams;  // by address
  std::optional<Names> only;  // the partners that are still wanted, if those can change
  bool cancelled = false;
  const std::shared_ptr<CopyPace> pace = std::make_shared<CopyPace>();

  // Requires: the mutex. Once that is released, use_partners() may drop them.
  std::shared_ptr<FileStreams> streams_to(const std::string& address) {
    std::shared_ptr<FileStreams>& found = streams[address];
    if (!found) found = std::make_shared<FileStreams>(machine, job, token, address, pace);
    return found;
  }

  void secure(std::vector<SavedPart> parts) {
    CheckpointStore& store = machine.checkpoints;
    FileSizes known;
    for (const auto& [domain, files] : synced) known.insert(files.begin(), files.end());
    std::future<void> files_on_disk =
        std::async(std::launch::async, [&, parts] { store.sync_files(job, parts, known); });
    if (parts.front().token == token) {
      use_hashes_of_streams(parts);
      store.measure(job, parts);
    }
    store.add(job, token, parts);
    std::future<void> indexes_on_disk = std::async(std::launch::async, [&] {
      store.sync_indexes(job, parts);
      if (synced.empty()) store.sync_folders(job);
    });
    copy(parts);
    files_on_disk.get();
    indexes_on_disk.get();
    for (const SavedPart& part : parts) synced[part.domain] = part.files;
  }

  // So that a file is read only once.
  void use_hashes_of_streams(std::vector<SavedPart>& parts) {
    std::unique_lock lock(mutex);
    const auto all = streams;
    lock.unlock();
    for (const auto& [address, each] : all) hashes.merge(each->take_hashes());
    for (SavedPart& part : parts) {
      for (const auto& [name, bytes] : part.files) part.hashes.insert(hashes.extract(name));
    }
  }

  void copy(const std::vector<SavedPart>& parts) {
    std::size_t made = 0;
    std::string refusal;
    for (std::size_t next = 0; next < partners.size() && made < wanted; ++next) {
      try {
        send(partners[next], parts);
        // Stay with this one, which has the files that later parts reuse.
        const std::lock_guard lock(mutex);
        std::swap(partners[made++], partners[next]);
      } catch (const std::system_error&) {
        throw;  // this machine's own trouble, such as a part that was abandoned and deleted meanwhile
      } catch (const std::exception& error) {
        refusal = error.what();
      }
    }
    if (made == 0 && wanted != 0) throw std::runtime_error("no second machine took a copy: " + refusal);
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
    std::unique_lock lock(mutex);
    require_wanted(address);
    const std::shared_ptr<FileStreams> ahead = streams_to(address);
    lock.unlock();
    ahead->wait();
    std::shared_ptr<Connection> partner = connect(address);
    FileSizes lacking = CheckpointStore::offer(*partner, job, token, parts);
    if (total_bytes(lacking) >= least_streamed_bytes) {
      partner.reset();
      ahead->add({.attempt = parts.front().attempt, .epoch = parts.front().epoch, .files = lacking},
                 parts.front().token != token ? Purpose::repair : Purpose::further_copy);
      ahead->wait();
      partner = connect(address);
      lacking = CheckpointStore::offer(*partner, job, token, parts);
    }
    partner->pace(pace->of(total_bytes(lacking)));
    machine.checkpoints.send_offered(*partner, job, lacking);
    lingering[address] = {partner, now() + stream_linger};
  }

  std::shared_ptr<Connection> connect(const std::string& address) {
    std::unique_lock lock(mutex);
    require_wanted(address);
    lock.unlock();
    auto [partner, until] = std::exchange(lingering[address], {});
    if (!partner || now() > until) partner = std::make_shared<Connection>(machine.tls, address);
    partner->set_timeout(bulk_timeout);
    partner->watch_path();
    lock.lock();
    require_wanted(address);
    current = partner;
    return partner;
  }

  // Requires: the mutex.
  void require_wanted(const std::string& address) const {
    if (cancelled) throw std::system_error(std::make_error_code(std::errc::operation_canceled));
    if (only && std::ranges::count(*only, address) == 0) throw std::runtime_error("its partner has changed");
  }
};

CheckpointCopier::CheckpointCopier(Machine& machine, std::string job, std::string token, Names partners,
                                   std::size_t wanted)
    : state_(new State{machine, std::move(job), std::move(token), std::move(partners), wanted}) {}

CheckpointCopier::~CheckpointCopier() {
  const std::lock_guard lock(state_->mutex);
  state_->cancelled = true;
  if (const auto connection = state_->current.lock()) connection->interrupt();
  for (const auto& [address, streams] : state_->streams) streams->cancel();
}

void CheckpointCopier::use_partners(Names partners) {
  const std::lock_guard lock(state_->mutex);
  const auto dropped = std::erase_if(state_->streams, [&](const auto& entry) {
    const bool stays = std::ranges::count(partners, entry.first) > 0;
    if (!stays) entry.second->cancel();
    return !stays;
  });
  if (const auto connection = state_->current.lock(); connection && dropped != 0) connection->interrupt();
  state_->only = partners;
  queue_.post([state = state_, partners = std::move(partners)] {
    const std::lock_guard held(state->mutex);
    state->wanted = partners.size();
    state->partners = partners;
  });
}

void CheckpointCopier::begin(const SavedPart& piece) {
  disk_queue_.post([&store = state_->machine.checkpoints, job = state_->job, files = piece.files] {
    try {
      for (const auto& [name, bytes] : files) store.begin_sync(job, name);
    } catch (const std::system_error&) {
      return;  // the node gave the part up, or else secure() will say what is wrong
    }
  });
  const std::lock_guard lock(state_->mutex);
  for (std::size_t next = 0; next < std::min(state_->wanted, state_->partners.size()); ++next)
    state_->streams_to(state_->partners[next])
        ->add(piece, next == 0 ? Purpose::first_copy : Purpose::further_copy);
}

void CheckpointCopier::hurry(bool hurries) { state_->pace->hurries = hurries; }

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
