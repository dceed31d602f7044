// Lets a program that this process runs get each signal once, as if it had been started directly. A signal to
// the process group, as from a terminal, reaches it anyway. One to this process alone is passed on.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <map>

namespace troth::cli {

// Only one may exist at a time. Make it before the program starts.
class SignalRelay {
 public:
  SignalRelay();
  ~SignalRelay();
  SignalRelay(const SignalRelay&) = delete;
  SignalRelay& operator=(const SignalRelay&) = delete;

  // To be called often.
  void tend(pid_t program);

 private:
  void start_witness();

  std::map<int, struct sigaction> earlier_;
  pid_t witness_ = 0;  // a child in the same group, which exits at any such signal
};

}  // namespace troth::cli
