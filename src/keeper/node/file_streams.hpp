// Sends checkpoint files to one partner ahead of their parts, at a pace, over as many connections and threads
// as that needs. Nothing depends on it: a file that does not arrive is sent with its part.
#pragma once

#include <algorithm>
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

  // A repair goes out just as the job has all its inputs to fetch again, so it may take up to four times as
  // long. But it should be over well before the next loss.
  void expect_losses(double seconds_between) {
    repair_slowness = seconds_between > 0 ? std::clamp(seconds_between / 5, 1.0, 4.0) : 4;
  }

  std::atomic<bool> hurries = false;
  std::atomic<double> repair_slowness = 4;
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

  // A repair is of a checkpoint that has lost a copy.
  enum class Purpose : std::uint8_t { first_copy, further_copy, repair };
  // Queues the files of `piece`, and does not block.
  void add(const SavedPart& piece, Purpose purpose);
  // Returns when nothing is left to send, with the hashes of the files whose first copies have gone since the
  // last call.
  [[nodiscard]] std::map<std::string, std::string> take_hashes();
  // Returns when nothing is left to send. Throws NetworkError if the partner fell silent, since another try
  // would wait as long again.
  void wait();
  // Breaks off what is under way, for good.
  void cancel();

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

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<SavedPart, Purpose>> queue_;  // of one file each
  std::map<std::string, std::string> hashes_;
  std::uint64_t unsent_bytes_ = 0;
  std::uint64_t burst_bytes_ = 0;  // since the last wait(); these two set the pace
  std::uint64_t repair_bytes_ = 0;
  std::size_t threads_ = 0;
  std::size_t sending_ = 0;
  std::vector<std::weak_ptr<Connection>> connections_;
  bool failed_ = false;  // no more files are taken until the next wait()
  std::exception_ptr silence_;
  bool cancelled_ = false;
};

}  // namespace troth::keeper
