// descriptor_guest CASE [FILE]: tasks use what main() has opened, and keep static scratch, as a program may
// that has one worker in each node. It prints how many tasks went wrong, and how many processes ran them.
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <mutex>
#include <thread>
#include <troth/troth.hpp>

extern "C" bool seek_descriptor(std::FILE* file, long place);
extern "C" bool seek_stream(std::FILE* file, long place);
extern "C" bool seek_large_stream(std::FILE* file, long place);
extern "C" bool set_large_position(std::FILE* file, long place);
extern int wait, wait4;

namespace {

std::string what;
std::ofstream output;
std::FILE* c_output = nullptr;
std::array<int, 2> ends{};
std::mutex lock;

void pause_briefly() { std::this_thread::sleep_for(std::chrono::microseconds(200)); }

bool seek(long place) {
  if (what == "fill_lseek") return seek_descriptor(c_output, place);
  if (what == "fill_fseek") return seek_stream(c_output, place);
  if (what == "fill_fseeko64") return fseeko64(c_output, place, SEEK_SET) == 0;
  if (what == "fill_shared_fseeko64") return seek_large_stream(c_output, place);
  if (what == "fill_shared_fsetpos64") return set_large_position(c_output, place);
  std::fpos_t position{};
  position.__pos = place;
  return std::fsetpos(c_output, &position) == 0;
}

bool use_descriptor(long index) {
  const std::lock_guard hold(lock);
  if (what == "log") return static_cast<bool>(output << index << '\n' << std::flush);
  if (what == "pipe") return write(ends[1], "", 1) == 1;
  if (what == "fill") {
    output.seekp(index * long{sizeof index});
    pause_briefly();
    return static_cast<bool>(output.write(reinterpret_cast<char*>(&index), sizeof index).flush());
  }
  if (what == "names") return wait * wait4 == 42;
  if (what == "journal" || what == "overwrite" || what == "rewound" || what == "patched")
    return std::fprintf(c_output, "%ld\n", index) > 0 && std::fflush(c_output) == 0;
  if (what == "fill_copy") {
    const int copy = dup(fileno(c_output));
    lseek(copy, index * long{sizeof index}, SEEK_SET);
    pause_briefly();
    return close(copy) == 0 && write(fileno(c_output), &index, sizeof index) > 0;
  }
  // As Fortran's library does, it does not seek to where it believes that it is.
  if (what == "fill_lazily") {
    static bool is_at_start = true;
    const long slot = 299 - index;
    if (!std::exchange(is_at_start, false) || slot != 0)
      lseek(fileno(c_output), slot * long{sizeof slot}, SEEK_SET);
    return write(fileno(c_output), &slot, sizeof slot) > 0;
  }
  if (what.starts_with("fill_")) {
    if (!seek(index * long{sizeof index})) return false;
    pause_briefly();
    return std::fwrite(&index, sizeof index, 1, c_output) == 1 && std::fflush(c_output) == 0;
  }
  if (what != "socket") return true;
  long reply = -1;
  if (write(ends[0], &index, sizeof index) < 0) return false;
  std::this_thread::sleep_for(std::chrono::microseconds(index % 3 * 300));
  return read(ends[1], &reply, sizeof reply) > 0 && reply == index;
}

// Its process, or 0 if it went wrong.
pid_t work(long index) {
  static volatile long scratch = 0;
  scratch = index;
  const bool used = use_descriptor(index);
  pause_briefly();
  return used && scratch == index ? getpid() : 0;
}

// Returns once a thread that will never get its line holds the stream's lock.
void start_listening() {
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  std::FILE* const stream = fdopen(ends[0], "r");
  std::thread([stream] { (void)std::fgetc(stream); }).detach();
  for (; ftrylockfile(stream) == 0; pause_briefly()) funlockfile(stream);
  // With glibc 2.41 any program's exit() waits for that stream, so the read ends once the job has.
  (void)std::atexit([] { shutdown(ends[0], SHUT_RDWR); });
}

pid_t work_after(long index, pid_t /*before*/) { return work(index); }

std::array<long, 2> summarize(const std::vector<pid_t>& processes) {
  return {std::ranges::count(processes, 0), std::ssize(std::set(processes.begin(), processes.end()))};
}

auto root(const std::vector<std::string>& /*arguments*/) {
  if (what == "rewound") std::rewind(c_output);
  if (what == "patched" && (std::fputs("-1 -9\n", c_output) < 0 || std::fseek(c_output, 3, SEEK_SET) != 0 ||
                            std::fputs("-2", c_output) < 0 || std::fseek(c_output, 6, SEEK_SET) != 0))
    throw std::runtime_error("cannot patch the log");
  std::vector<troth::future<pid_t>> results(300);
  for (unsigned index = 0; index < results.size(); ++index) {
    // In turn, and the last node has only the last.
    const bool is_lazy = what == "fill_lazily" && index != 0;
    const unsigned node = !is_lazy ? index : index == results.size() - 1 ? 2 : index % 2;
    const troth::hints where{.place = troth::on_node(node), .pinned = true};
    results[index] = is_lazy ? troth::spawn<work_after>(where, index, results[index - 1])
                             : troth::spawn<work>(where, index);
  }
  return troth::spawn<summarize>(results);
}

}  // namespace

int main(int argc, char** argv) {
  what = argv[1];
  if (what == "log" || what == "fill") output.open(argv[2]);
  if (what.starts_with("fill_") || what == "rewound" || what == "patched")
    c_output = std::fopen(argv[2], "w");
  if (what == "journal") c_output = std::fopen(argv[2], "w+");
  if (what == "journal" && std::fputs("-1\n", c_output) < 0) return 1;
  if (what == "overwrite") c_output = std::fopen(argv[2], "r+");
  if (what == "listen") start_listening();
  if (what == "socket") socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  if (what == "pipe") ends[1] = fileno(popen("cat >/dev/null", "w"));  // NOLINT(cert-env33-c)
  return troth::run<root>(argc, argv);
}
