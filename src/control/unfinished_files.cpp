#include "control/unfinished_files.hpp"

#include <fcntl.h>
#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <set>
#include <thread>

namespace troth::keeper {

namespace {

struct Unfinished {
  std::mutex mutex;
  std::set<fs::path> paths;
  sem_t signalled{};
  std::atomic<int> signal = 0;
};

// Never freed, since a signal may come during exit. A keeper has none.
std::atomic<Unfinished*> unfinished = nullptr;

void note_signal(int number) {
  unfinished.load()->signal = number;
  ::sem_post(&unfinished.load()->signalled);
}

void await_signal(Unfinished& files) {
  TEMP_FAILURE_RETRY(::sem_wait(&files.signalled));
  const std::lock_guard lock(files.mutex);  // to the end, so that no more are made
  for (const fs::path& path : files.paths) ::unlink(path.c_str());
  (void)std::signal(files.signal, SIG_DFL);
  (void)std::raise(files.signal);
  ::_exit(128 + files.signal);  // the first process of a container outlives that
}

}  // namespace

void remove_unfinished_files_on_signals() {
  Unfinished& files = *new Unfinished;
  ::sem_init(&files.signalled, 0, 0);
  unfinished = &files;
  std::thread(await_signal, std::ref(files)).detach();
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction before {};
    if (::sigaction(number, nullptr, &before) == 0 && before.sa_handler == SIG_DFL)
      (void)std::signal(number, note_signal);
  }
}

Descriptor create_unfinished(const fs::path& path) {
  std::unique_lock<std::mutex> lock;
  if (Unfinished* const files = unfinished) {
    lock = std::unique_lock(files->mutex);
    files->paths.insert(path);
  }
  return {path, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR};
}

void discard_unfinished(const fs::path& path) {
  ::unlink(path.c_str());  // and no more: another account may have given that name to a folder
  if (Unfinished* const files = unfinished) {
    const std::lock_guard lock(files->mutex);
    files->paths.erase(path);
  }
}

}  // namespace troth::keeper
