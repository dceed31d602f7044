#include "keeper/node/job_input.hpp"

#include <sys/ioctl.h>

namespace troth::keeper {

void JobInput::use_stand_in() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  stand_in_ = Descriptor(ends[0]);
  write_all(Descriptor(ends[1]).get(), "\n", "a pipe");
}

int JobInput::open_for(std::uint32_t domain) {
  if (stand_in_.get() >= 0) return stand_in_.get();
  // Where the position does not matter, one descriptor serves all.
  if (file_.empty()) domain = 0;
  Descriptor opened(file_.empty() ? "/dev/null" : file_, O_RDONLY);
  const std::lock_guard lock(*mutex_);
  return opened_.try_emplace(domain, std::move(opened)).first->second.get();
}

Verdict JobInput::verdict() const {
  if (int left = 0; stand_in_.get() >= 0 && ::ioctl(stand_in_.get(), FIONREAD, &left) == 0 && left == 0)
    return {Trouble::failed, unsent_input_error};
  return {};
}

}  // namespace troth::keeper
