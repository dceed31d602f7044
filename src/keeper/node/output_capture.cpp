#include "keeper/node/output_capture.hpp"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include "base/text.hpp"
#include "control/loop.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t tail_bytes = 16 << 10;
constexpr std::size_t max_line_bytes = 2048;
constexpr std::size_t max_read_bytes = 1 << 20;  // the most that a pipe can be made to hold
constexpr std::uint64_t grant_bytes = 1 << 20;   // the disk's room is looked at once for each
// Checkpoints stop at half of this, so logs and traces give way to them.
constexpr std::uint64_t kept_free_bytes = 2 * launch::spare_disk_bytes;

std::uint64_t room_in(const fs::path& folder) {
  std::error_code ignored;
  const std::uint64_t available = fs::space(folder, ignored).available;
  return available - std::min(available, kept_free_bytes);
}

void keep_last(std::string& text, std::size_t bytes) {
  text.erase(0, text.size() - clip_to_end(text, bytes).size());
}

}  // namespace

class OutputCapture::Pump {
 public:
  Pump(fs::path pipes, fs::path logs, std::uint32_t attempt)
      : pipes_(std::move(pipes)), logs_(std::move(logs)), attempt_(attempt) {
    if (events_.get() < 0 || closed_.get() < 0) throw_errno("cannot watch the nodes' output");
    watch(closed_, nullptr);
  }

  fs::path add(std::uint32_t node) {
    const std::string name = launch::log_name(attempt_, node);
    fs::path path = pipes_ / name;
    if (::mkfifo(path.c_str(), S_IRUSR | S_IWUSR) != 0) throw_errno("cannot make " + path.string());
    // Held open for writing too, so that it never reads as ended.
    Descriptor pipe(path, O_RDWR | O_NONBLOCK);
    const std::lock_guard lock(reading_);
    Stream& stream = streams_[node] = {std::move(pipe), name};
    watch(stream.pipe, &stream);
    return path;
  }

  void widen(std::uint32_t node, std::uint32_t last) {
    const std::lock_guard writing(writing_);
    std::unique_lock reading(reading_);
    Stream& stream = streams_.at(node);
    reading.unlock();
    const std::string before = std::exchange(stream.name, launch::log_name(attempt_, node, last));
    // An earlier group may have written a log of that name.
    ::renameat2(folder_.get(), before.c_str(), folder_.get(), stream.name.c_str(), RENAME_NOREPLACE);
  }

  std::string tail(std::uint32_t node) {
    const std::lock_guard lock(reading_);
    const auto found = streams_.find(node);
    if (found == streams_.end()) return "";
    read_pipe(found->second);
    std::string text = found->second.tail;
    text.erase(text.find_last_not_of('\n') + 1);
    return text;
  }

  [[nodiscard]] bool was_cut() const { return cut_; }

  void run() {
    for (std::array<epoll_event, 64> ready{};;) {
      const int count = ::epoll_wait(events_.get(), ready.data(), ready.size(), -1);
      for (const epoll_event& event : std::span(ready).first(static_cast<std::size_t>(std::max(count, 0)))) {
        if (event.data.ptr == nullptr) return flush();
        const std::lock_guard lock(writing_);
        carry(*static_cast<Stream*>(event.data.ptr));
      }
    }
  }

  void flush() {
    const std::lock_guard lock(writing_);
    std::vector<Stream*> streams;
    {
      const std::lock_guard reading(reading_);
      for (auto& [node, stream] : streams_) streams.push_back(&stream);
    }
    for (Stream* stream : streams) {
      carry(*stream);
      if (stream->dropped_end.empty()) continue;
      const std::uint64_t left_out = std::exchange(stream->dropped, 0) - stream->dropped_end.size();
      append(*stream, fmt::format("troth: {} bytes are left out, and the end follows\n{}", left_out,
                                  std::exchange(stream->dropped_end, "")));
    }
  }

  void close() const { ::eventfd_write(closed_.get(), 1); }

 private:
  struct Stream {
    Descriptor pipe;
    std::string name;
    // Guarded by reading_.
    std::string unwritten;
    std::string tail;
    // Guarded by writing_.
    bool cut = false;
    std::uint64_t dropped = 0;
    std::string dropped_end;
  };

  void watch(const Descriptor& source, Stream* stream) const {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = stream}};
    if (::epoll_ctl(events_.get(), EPOLL_CTL_ADD, source.get(), &event) != 0)
      throw_errno("cannot watch a node's output");
  }

  // Requires reading_.
  void read_pipe(Stream& stream) {
    const ssize_t count = ::read(stream.pipe.get(), chunk_->data(), chunk_->size());
    const std::string_view bytes(chunk_->data(), static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
    stream.unwritten += bytes;
    stream.tail += clip_to_end(bytes, 2 * max_line_bytes);
    keep_last(stream.tail, 2 * max_line_bytes);
  }

  // These require writing_.
  void carry(Stream& stream) {
    std::unique_lock lock(reading_);
    read_pipe(stream);
    const std::string bytes = std::exchange(stream.unwritten, {});
    lock.unlock();
    if (bytes.empty()) return;
    if (!stream.cut && take_room(bytes.size())) return append(stream, bytes);
    if (!std::exchange(stream.cut, true)) {
      append(stream, fmt::format("\ntroth: the output is cut here, since {}\n",
                                 used_.value_or(0) + bytes.size() > max_bytes
                                     ? fmt::format("a job may print {} MiB on a machine", max_bytes >> 20)
                                     : "the disk is nearly full"));
    }
    cut_ = true;
    stream.dropped += bytes.size();
    stream.dropped_end += bytes;
    keep_last(stream.dropped_end, tail_bytes);
  }

  bool take_room(std::uint64_t bytes) {
    if (!used_) {
      used_ = 0;
      for (std::error_code gone; const fs::path& file : list_folder(logs_)) {
        const std::uint64_t size = fs::file_size(file, gone);
        if (!gone && file.extension() == ".log") *used_ += size;
      }
    }
    const std::uint64_t wanted = *used_ + bytes;
    if (wanted > granted_ && wanted <= max_bytes && room_in(logs_) > bytes + grant_bytes)
      granted_ = std::min(wanted + grant_bytes, max_bytes);
    if (wanted > granted_) return false;
    used_ = wanted;
    return true;
  }

  void append(const Stream& stream, std::string_view bytes) {
    try {
      const int flags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC;
      const Descriptor log(::openat(folder_.get(), stream.name.c_str(), flags, 0666));
      write_all(log.get(), bytes, stream.name);
    } catch (const std::system_error&) {
      cut_ = true;  // a full disk costs the output, and not the job
    }
  }

  const fs::path pipes_;
  const fs::path logs_;
  // A later job with this id has another folder of the same name.
  const Descriptor folder_{logs_, O_PATH | O_DIRECTORY};
  const std::uint32_t attempt_;
  const Descriptor events_{::epoll_create1(EPOLL_CLOEXEC)};
  const Descriptor closed_{::eventfd(0, EFD_CLOEXEC)};
  std::atomic<bool> cut_ = false;

  std::mutex writing_;                   // held across writes to the disk; taken before reading_
  std::optional<std::uint64_t> used_;    // by this attempt and earlier ones
  std::uint64_t granted_ = grant_bytes;  // the first needs no room to spare

  std::mutex reading_;
  std::map<std::uint32_t, Stream> streams_;
  const std::unique_ptr<std::array<char, max_read_bytes>> chunk_ =
      std::make_unique_for_overwrite<std::array<char, max_read_bytes>>();
};

OutputCapture::OutputCapture(fs::path pipes, fs::path logs, std::uint32_t attempt)
    : pump_(std::make_shared<Pump>(std::move(pipes), std::move(logs), attempt)) {
  in_background([pump = pump_] { pump->run(); });
}

OutputCapture::~OutputCapture() { pump_->close(); }

fs::path OutputCapture::add(std::uint32_t node) { return pump_->add(node); }

void OutputCapture::widen(std::uint32_t node, std::uint32_t last) { pump_->widen(node, last); }

std::string OutputCapture::tail(std::uint32_t node) { return pump_->tail(node); }

std::string OutputCapture::last_line(std::uint32_t node) {
  std::string text = tail(node);
  text.erase(0, text.rfind('\n') + 1);
  keep_last(text, max_line_bytes);
  return text;
}

bool OutputCapture::was_cut() const { return pump_->was_cut(); }

void OutputCapture::flush() { pump_->flush(); }

std::uint64_t room_for_trace(const fs::path& logs, std::uint32_t domains) {
  return std::max(room_in(logs) / 2, grant_bytes) / domains;
}

}  // namespace troth::keeper
