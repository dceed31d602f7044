// A job that fails, in a program that watches _Exit() as a sanitizer does.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <stdexcept>
#include <troth/troth.hpp>

// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-inconsistent-declaration-parameter-name)
extern "C" void _Exit(int status) noexcept {
  (void)std::fputs("the hook ran\n", stderr);
  for (;;) syscall(SYS_exit_group, status);
}

namespace {

int root(const std::vector<std::string>& /*unused*/) { throw std::runtime_error("it fails"); }

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
