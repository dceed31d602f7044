#include "keeper/node/job_input.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <climits>
#include <csignal>

namespace troth::keeper {

namespace {

Descriptor reopened(const Descriptor& pipe, int flags) {
  return {"/proc/self/fd/" + std::to_string(pipe.get()), flags};
}

}  // namespace

Tripwire::Tripwire() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) throw_errno("cannot make a pipe");
  drain_ = Descriptor(ends[0]);
  // Whoever can read it is a writer too, so it does not end even for a process that outlasts this.
  input_ = reopened(Descriptor(ends[1]), O_RDWR);
  // Some kernels signal only a read from a full pipe. One byte fills a pipe of one page.
  if (::fcntl(input_.get(), F_SETPIPE_SZ, PIPE_BUF) < 0) throw_errno("cannot shrink a pipe");
  write_all(input_.get(), "\n", "a pipe");  // its absence tells why the processes died
}

// A process that has only just started may outlast the triggers, and must then find nothing.
Tripwire::~Tripwire() {
  char byte = 0;
  [[maybe_unused]] const ssize_t count = ::read(drain_.get(), &byte, 1);
}

int Tripwire::new_trigger() {
  Descriptor trigger = reopened(input_, O_WRONLY);
  if (::fcntl(trigger.get(), F_SETSIG, SIGKILL) != 0 || ::fcntl(trigger.get(), F_SETFL, O_ASYNC) != 0)
    throw_errno("cannot watch the standard input");
  const std::lock_guard lock(mutex_);
  return triggers_.emplace_back(std::move(trigger)).get();
}

bool Tripwire::was_read() const {
  int left = 0;
  return ::ioctl(input_.get(), FIONREAD, &left) == 0 && left == 0;
}

int JobInput::open_for(std::uint32_t domain) {
  if (tripwire_) return tripwire_->input();
  // Where the position does not matter, one descriptor serves all.
  if (file_.empty()) domain = 0;
  Descriptor opened(file_.empty() ? "/dev/null" : file_, O_RDONLY);
  const std::lock_guard lock(*mutex_);
  return opened_.try_emplace(domain, std::move(opened)).first->second.get();
}

Verdict JobInput::verdict() const {
  if (tripwire_ && tripwire_->was_read()) return {Trouble::failed, unsent_input_error};
  return {};
}

}  // namespace troth::keeper
