#include "keeper/node/job_input.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <climits>
#include <csignal>

namespace troth::keeper {

namespace {

constexpr std::chrono::milliseconds feeder_pause{4};

Descriptor reopened(const Descriptor& pipe, int flags) {
  return {"/proc/self/fd/" + std::to_string(pipe.get()), flags};
}

void make_deadly(const Descriptor& trigger) {
  if (::fcntl(trigger.get(), F_SETSIG, SIGKILL) != 0 || ::fcntl(trigger.get(), F_SETFL, O_ASYNC) != 0)
    throw_errno("cannot watch the standard input");
}

}  // namespace

Tripwire::Tripwire(const fs::path& beginning) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) throw_errno("cannot make a pipe");
  drain_ = Descriptor(ends[0]);
  feed_ = Descriptor(ends[1]);
  // Whoever can read it is a writer too, so it does not end even for a process that outlasts this.
  input_ = reopened(feed_, O_RDWR);
  if (beginning.empty()) {
    arm();
    return;
  }
  feeder_ = std::jthread([this, beginning](const std::stop_token& stop) {
    try {
      feed(beginning, stop);
      arm();
    } catch (const std::exception& error) {
      const std::lock_guard lock(mutex_);
      feeding_error_ = error.what();
    }
  });
}

// A process that has only just started may outlast the triggers, and must then find nothing.
Tripwire::~Tripwire() {
  feeder_ = {};
  char byte = 0;
  [[maybe_unused]] const ssize_t count = ::read(drain_.get(), &byte, is_armed_ ? 1 : 0);
}

// Returns once all has been read.
void Tripwire::feed(const fs::path& beginning, const std::stop_token& stop) {
  const auto pause = [&](short unless) {
    if (stop.stop_requested()) throw std::runtime_error("the attempt is over");
    pollfd state{feed_.get(), unless, 0};
    ::poll(&state, 1, static_cast<int>(feeder_pause.count()));
  };
  read_chunks(beginning, [&](std::string_view bytes) {
    for (; !bytes.empty(); pause(POLLOUT)) {
      const ssize_t count = ::write(feed_.get(), bytes.data(), bytes.size());
      if (count < 0 && errno != EAGAIN) throw_errno("cannot write to a pipe");
      bytes.remove_prefix(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
    }
  });
  while (!is_empty()) pause(0);
  // The read that emptied it signals just afterwards, and if that is late it costs an attempt. After a longer
  // pause, a program might take the silence for the end.
  pause(0);
}

void Tripwire::arm() {
  const std::lock_guard lock(mutex_);
  // Some kernels signal only a read from a full pipe. One byte fills a pipe of one page.
  if (::fcntl(input_.get(), F_SETPIPE_SZ, PIPE_BUF) < 0) throw_errno("cannot shrink a pipe");
  std::ranges::for_each(triggers_, make_deadly);
  write_all(input_.get(), "\n", "a pipe");  // its absence tells why the processes died
  is_armed_ = true;
  feed_ = {};
}

int Tripwire::new_trigger() {
  const std::lock_guard lock(mutex_);
  const Descriptor& trigger = triggers_.emplace_back(reopened(input_, O_WRONLY));
  if (is_armed_) make_deadly(trigger);
  return trigger.get();
}

bool Tripwire::is_empty() const {
  int left = 0;
  return ::ioctl(input_.get(), FIONREAD, &left) == 0 && left == 0;
}

Verdict Tripwire::verdict() const {
  const std::lock_guard lock(mutex_);
  if (!feeding_error_.empty()) return {Trouble::unfit, feeding_error_};
  return is_armed_ && is_empty() ? Verdict{Trouble::failed, unsent_input_error} : Verdict{};
}

void JobInput::use_tripwire(fs::path beginning) {
  file_ = std::move(beginning);
  is_whole_ = false;
}

Tripwire& JobInput::tripwire_of(std::uint32_t domain) {
  const std::lock_guard lock(*mutex_);
  return tripwires_.try_emplace(reader_of(domain), file_).first->second;
}

int JobInput::open_for(std::uint32_t domain) {
  if (!is_whole_) return tripwire_of(domain).input();
  Descriptor opened(file_.empty() ? "/dev/null" : file_, O_RDONLY);
  const std::lock_guard lock(*mutex_);
  return opened_.try_emplace(reader_of(domain), std::move(opened)).first->second.get();
}

int JobInput::new_trigger(std::uint32_t domain) { return is_whole_ ? -1 : tripwire_of(domain).new_trigger(); }

Verdict JobInput::verdict() const {
  const std::lock_guard lock(*mutex_);
  for (const auto& [domain, tripwire] : tripwires_) {
    if (Verdict verdict = tripwire.verdict(); verdict.trouble != Trouble::none) return verdict;
  }
  return {};
}

}  // namespace troth::keeper
