#include "keeper/node/file_streams.hpp"

#include <algorithm>

namespace troth::keeper {
namespace {

constexpr std::uint32_t most_streams = 16;

}  // namespace

std::uint64_t FileStreams::pace() const {
  return is_repairing_ ? CopyPace::full_speed : pace_->of(burst_bytes_);
}

std::size_t FileStreams::streams_wanted() const {
  const std::uint32_t workers = machine_.shape.nodes * machine_.shape.workers;
  return std::min<std::size_t>((pace() - 1) / launch::stream_pace + 1, std::clamp(workers, 2U, most_streams));
}

void FileStreams::add(const SavedPart& piece, Purpose purpose) {
  const std::lock_guard lock(mutex_);
  if (failed_ || cancelled_) return;
  for (const auto& file : piece.files)
    queue_.emplace_back(SavedPart{.attempt = piece.attempt, .epoch = piece.epoch, .files = {file}}, purpose);
  const std::uint64_t bytes = total_bytes(piece.files);
  unsent_bytes_ += bytes;
  burst_bytes_ += bytes;
  is_repairing_ = is_repairing_ || purpose == Purpose::repair;
  start_streams();
  changed_.notify_all();
}

void FileStreams::start_streams() {
  try {
    for (; threads_ < std::min(streams_wanted(), sending_ + queue_.size()); ++threads_)
      in_background([self = shared_from_this()] { self->serve(); });
  } catch (const std::system_error&) {
    if (threads_ == 0) drop_queue();
  }
}

void FileStreams::drop_queue() {
  for (const auto& [piece, purpose] : std::exchange(queue_, {})) unsent_bytes_ -= total_bytes(piece.files);
}

void FileStreams::wait() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return queue_.empty() && sending_ == 0; });
  burst_bytes_ = 0;
  is_repairing_ = failed_ = false;
  if (silence_) std::rethrow_exception(std::exchange(silence_, nullptr));
}

void FileStreams::cancel() {
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  drop_queue();
  for (const std::weak_ptr<Connection>& each : connections_) {
    if (const auto connection = each.lock()) connection->interrupt();
  }
  changed_.notify_all();
}

// Young cuts go on during a repair, and the files that they no longer need are deleted.
bool FileStreams::is_gone(const SavedPart& piece, Purpose purpose) const {
  std::error_code ignored;
  return purpose == Purpose::repair &&
         !fs::exists(machine_.checkpoints.files_of(job_) / piece.files.begin()->first, ignored);
}

void FileStreams::serve() {
  std::shared_ptr<Connection> partner;
  std::unique_lock lock(mutex_);
  const auto has_news = [this] { return cancelled_ || (!queue_.empty() && sending_ < streams_wanted()); };
  // While others are sending, one of them will take what is left.
  while (changed_.wait_for(lock, stream_linger, has_news) && !cancelled_) {
    const auto [piece, purpose] = std::move(queue_.front());
    queue_.pop_front();
    ++sending_;
    lock.unlock();
    bool sent = false;
    std::exception_ptr silence;
    try {
      send(partner, piece, purpose);
      sent = true;
    } catch (const NetworkError& error) {
      if (error.cause() == NetworkError::Cause::silent) silence = std::current_exception();
    } catch (const std::exception&) {
      sent = false;  // the part's own copy will meet the same trouble, if it lasts
    }
    if (!sent) partner.reset();
    sent = sent || is_gone(piece, purpose);
    lock.lock();
    --sending_;
    unsent_bytes_ -= total_bytes(piece.files);
    if (silence) silence_ = silence;
    failed_ = failed_ || !sent;
    if (failed_) drop_queue();
    changed_.notify_all();
  }
  --threads_;
}

void FileStreams::send(std::shared_ptr<Connection>& partner, const SavedPart& piece, Purpose purpose) {
  if (is_gone(piece, purpose)) return;
  const bool is_new = !partner || !partner->is_open();
  if (is_new) partner = std::make_shared<Connection>(machine_.tls, address_);
  std::unique_lock lock(mutex_);
  if (cancelled_) return;
  if (is_new) {
    std::erase_if(connections_, [](const std::weak_ptr<Connection>& each) { return each.expired(); });
    connections_.push_back(partner);
    partner->set_timeout(bulk_timeout);
    partner->watch_path();
  }
  partner->pace(pace() / streams_wanted());
  const std::uint64_t later_bytes = unsent_bytes_ - total_bytes(piece.files);
  lock.unlock();
  machine_.checkpoints.send_ahead(*partner, job_, token_, piece, later_bytes,
                                  [this](std::string_view bytes) { sent_bytes_ += bytes.size(); });
}

}  // namespace troth::keeper
