// A shared library that starts children, and counts them as they end.
#include <sys/wait.h>
#include <unistd.h>

extern "C" int sum() {
  for (int child = 0; child < 3; ++child) {
    if (fork() == 0) _exit(0);
  }
  int count = 0;
  while (wait(nullptr) > 0) ++count;
  return wait3(nullptr, 0, nullptr) < 0 && wait4(-1, nullptr, 0, nullptr) < 0 ? count : -1;
}
