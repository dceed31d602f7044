// Sends checkpoint files to one partner ahead of their parts, at a pace, over as many connections and threads
// as that needs. Nothing depends on it: a file that does not arrive is sent with its part.
#pragma once

#include <condition_variable>
#include <deque>

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

// A connection that is kept for the next checkpoint needs no handshake. The other side would close it at
// bulk_timeout.
inline constexpr Duration stream_linger = bulk_timeout - usual_timeout;

struct CopyPace {
  static constexpr std::uint64_t full_speed = std::uint64_t{1} << 40;

  // In bytes a second, for this much of a checkpoint.
  [[nodiscard]] std::uint64_t of(std::uint64_t bytes) const {
    return hurries ? full_speed : launch::copy_pace(bytes);
  }

  std::atomic<bool> hurries = false;
};

// Any thread may use it. Its own threads keep it until they have been idle for a while.
class FileStreams : public std::enable_shared_from_this<FileStreams> {
 public:
  FileStreams(Machine& machine, std::string job, std::string token, std::string address,
              std::shared_ptr<const CopyPace> pace)
      : machine_(machine),
        job_(std::move(job)),
        token_(std::move(token)),
        address_(std::move(address)),
        pace_(std::move(pace)) {}

  // A repair is of a checkpoint that has lost a copy, and has no pace.
  enum class Purpose : std::uint8_t { cut, repair };
  // Queues the files of `piece`, and does not block.
  void add(const SavedPart& piece, Purpose purpose);
  // Returns when nothing is left to send. Throws NetworkError if the partner fell silent, since another try
  // would wait as long again.
  void wait();
  // Breaks off what is under way, for good.
  void cancel();
  // Since the last call.
  [[nodiscard]] std::uint64_t take_sent_bytes() { return sent_bytes_.exchange(0); }

 private:
  // These four require the mutex.
  [[nodiscard]] std::uint64_t pace() const;
  [[nodiscard]] std::size_t streams_wanted() const;
  void start_streams();
  void drop_queue();
  [[nodiscard]] bool is_gone(const SavedPart& piece, Purpose purpose) const;
  void serve();
  void send(std::shared_ptr<Connection>& partner, const SavedPart& piece, Purpose purpose);

  Machine& machine_;
  const std::string job_;
  const std::string token_;
  const std::string address_;
  const std::shared_ptr<const CopyPace> pace_;
  std::atomic<std::uint64_t> sent_bytes_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<SavedPart, Purpose>> queue_;  // of one file each
  std::uint64_t unsent_bytes_ = 0;
  std::uint64_t burst_bytes_ = 0;  // since the last wait(); these two set the pace
  bool is_repairing_ = false;
  std::size_t threads_ = 0;
  std::size_t sending_ = 0;
  std::vector<std::weak_ptr<Connection>> connections_;
  bool failed_ = false;  // no more files are taken until the next wait()
  std::exception_ptr silence_;
  bool cancelled_ = false;
};

}  // namespace troth::keeper
