#include "keeper/node/partner.hpp"

namespace troth::keeper {

// Less than this is sent with its parts, which saves a connection.
constexpr std::uint64_t least_streamed_bytes = std::uint64_t{4} << 20;

Partner::Partner(Machine& machine, std::string job, std::string token, std::string address,
                 const std::shared_ptr<const CopyPace>& pace)
    : machine_(machine),
      job_(std::move(job)),
      token_(std::move(token)),
      address_(std::move(address)),
      pace_(pace),
      streams_(std::make_shared<FileStreams>(machine, job_, token_, address_, pace)) {}

// Damage on the way breaks the connection. The next one carries only the files that have not arrived.
bool Partner::send(const std::vector<SavedPart>& parts,
                   const std::function<bool(const FileSizes&)>& is_too_much) {
  for (int tries_left = 4;;) {
    try {
      return send_once(parts, is_too_much);
    } catch (const NetworkError& error) {
      if (--tries_left == 0 || error.cause() != NetworkError::Cause::closed) throw;
    }
  }
}

bool Partner::send_once(const std::vector<SavedPart>& parts,
                        const std::function<bool(const FileSizes&)>& is_too_much) {
  streams_->wait();
  std::shared_ptr<Connection> connection = connect();
  FileSizes lacking = CheckpointStore::offer(*connection, job_, token_, parts);
  if (is_too_much && is_too_much(lacking)) return false;
  if (total_bytes(lacking) >= least_streamed_bytes) {
    connection.reset();
    streams_->add({.attempt = parts.front().attempt, .epoch = parts.front().epoch, .files = lacking},
                  parts.front().token != token_ ? FileStreams::Purpose::repair : FileStreams::Purpose::cut);
    streams_->wait();
    connection = connect();
    lacking = CheckpointStore::offer(*connection, job_, token_, parts);
  }
  connection->pace(pace_->of(total_bytes(lacking)));
  machine_.checkpoints.send_offered(*connection, job_, lacking);
  lingering_ = {connection, now() + stream_linger};
  return true;
}

FileSizes Partner::hold(const SavedPart& piece) {
  const std::shared_ptr<Connection> connection = connect();
  FileSizes lacking = CheckpointStore::ask_to_hold(*connection, job_, token_, piece);
  lingering_ = {connection, now() + stream_linger};
  return lacking;
}

std::shared_ptr<Connection> Partner::connect() {
  const auto use = [this](const std::shared_ptr<Connection>& connection) {
    const std::lock_guard lock(mutex_);
    if (cancelled_) throw std::runtime_error("its partner has changed");
    current_ = connection;
  };
  use(nullptr);
  auto [connection, until] = std::exchange(lingering_, {});
  if (!connection || now() > until) connection = std::make_shared<Connection>(machine_.tls, address_);
  connection->set_timeout(bulk_timeout);
  connection->watch_path();
  use(connection);
  return connection;
}

void Partner::cancel() {
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  if (const auto connection = current_.lock()) connection->interrupt();
  streams_->cancel();
}

}  // namespace troth::keeper
