// process_guest CASE [FILE]: uses its process as ordinary programs do. main() opens the libraries in $OPEN.
#include <dlfcn.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cfenv>
#include <csignal>
#include <fstream>
#include <mutex>
#include <sstream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Arguments = std::vector<std::string>;

std::ifstream table;  // entry i is i
std::mutex table_lock;
constexpr long entries = 1 << 16;

long add(long left, long right) { return left + right; }

long is_misread(long index) {
  const long wanted = index * 7919 % entries;
  long found = -1;
  const std::lock_guard hold(table_lock);
  table.clear();
  table.seekg(wanted * long{sizeof found}).read(reinterpret_cast<char*>(&found), sizeof found);
  return found != wanted ? 1 : 0;
}

template <class Function>
Function* from_library(const std::string& library, const char* name) {
  return reinterpret_cast<Function*>(dlsym(dlopen(library.c_str(), RTLD_NOW), name));
}

troth::future<long> scale_everywhere(const std::string& library) {
  std::vector<troth::future<long>> results(3);
  for (unsigned machine = 0; machine < results.size(); ++machine)
    from_library<void(troth::future<long>*, unsigned)>(library, "start_scaling")(&results[machine], machine);
  return troth::reduce_futures<add>(results);
}

long catch_from(const std::string& library) {
  try {
    from_library<void()>(library, "refuse")();
  } catch (const std::out_of_range&) {
    // The count of exceptions in flight is still right.
    return std::uncaught_exceptions() == 0 ? 1 : 0;
  }
  return 0;
}

long throw_through(const std::string& library) {
  return from_library<long(void (*)())>(library, "guard")([] { throw std::domain_error("the caller's"); });
}

long end_a_thread() {
  struct Farewell {
    long& said;
    ~Farewell() { said = 1; }
  };
  long said = 0;
  std::thread([&] {
    const Farewell farewell{said};
    pthread_exit(nullptr);
  }).join();
  return said;
}

[[gnu::noinline]] long descend(volatile long& depth) {  // NOLINT(misc-no-recursion)
  volatile long deeper = depth + 1;
  return depth < 0 ? 0 : descend(deeper) + deeper;
}

long overflow_a_thread() {
  volatile long depth = 0;
  std::thread([&] { descend(depth); }).join();
  return 0;
}

long run_command(const std::string& command) {
  return std::system(command.c_str());  // NOLINT(concurrency-mt-unsafe,cert-env33-c)
}

long reap_children() {
  const auto reap_with = [](int (*call)()) {
    if (fork() == 0) _exit(usleep(20'000));
    long reaped = 0;
    for (int ended = call(); ended >= 0; ended = call()) reaped += ended > 0 ? 1 : 0;
    return errno == ECHILD ? reaped : -1;
  };
  static siginfo_t child;
  return reap_with([] { return wait(nullptr); }) + reap_with([] { return waitpid(-1, nullptr, 0); }) +
         reap_with([] { return wait4(0, nullptr, 0, nullptr); }) +
         reap_with([] { return waitid(P_ALL, 0, &child, WEXITED) == 0 ? child.si_pid : -1; }) +
         reap_with([] { return waitpid(-1, nullptr, WNOHANG); });
}

long interrupt_a_wait() {
  const pid_t child = fork();
  if (child == 0) _exit(static_cast<int>(sleep(30)));
  struct sigaction ignore {};
  ignore.sa_handler = [](int) {};
  sigaction(SIGUSR1, &ignore, nullptr);
  const std::jthread signaller([waiter = pthread_self()](const std::stop_token& stop) {
    while (!stop.stop_requested() && usleep(10'000) == 0) pthread_kill(waiter, SIGUSR1);
  });
  const bool interrupted = wait(nullptr) < 0 && errno == EINTR;
  kill(child, SIGKILL);
  return interrupted ? 1 : 0;
}

// Every exception traps, and the tasks raise none, while they spawn, send and return.
troth::future<long> count_exactly(long first, long end, const troth::buffer<char>& /*ballast*/) {
  feenableexcept(FE_ALL_EXCEPT);
  if (end - first == 1) return troth::ready(fegetexcept() == FE_ALL_EXCEPT ? 1L : 0L);
  const long middle = (first + end) / 2;
  const auto half = [](long from, long to) {
    return troth::spawn<count_exactly>({.place = troth::on_node(from)}, from, to, troth::buffer<char>(5000));
  };
  troth::future<long> count = troth::spawn<add>(half(first, middle), half(middle, end));
  if (fegetexcept() != FE_ALL_EXCEPT) throw std::logic_error("the traps were lost");
  return count;
}

troth::future<long> root(const Arguments& arguments) {
  const std::string& name = arguments.at(0);
  if (name == "table") return troth::parallel_reduce<is_misread, add>({0, 300'000});
  if (name == "scale") return scale_everywhere(arguments.at(1));
  if (name == "catch") return troth::spawn<catch_from>(arguments.at(1));
  if (name == "throw") return troth::spawn<throw_through>(arguments.at(1));
  if (name == "end_thread") return troth::spawn<end_a_thread>();
  if (name == "command") return troth::spawn<run_command>(arguments.at(1));
  if (name == "reap") return troth::spawn<reap_children>({.place = troth::on_node(0), .pinned = true});
  if (name == "interrupt")
    return troth::spawn<interrupt_a_wait>({.place = troth::on_node(0), .pinned = true});
  if (name == "overflow") return troth::spawn<overflow_a_thread>();
  return count_exactly(0, 50'000, {});
}

}  // namespace

int main(int argc, char** argv) {
  const Arguments arguments(argv + 1, argv + argc);
  if (arguments.at(0) == "table") table.open(arguments.at(1), std::ios::binary);
  if (arguments.at(0) == "traps_in_main") feenableexcept(FE_ALL_EXCEPT);
  const char* const libraries = std::getenv("OPEN");  // NOLINT(concurrency-mt-unsafe)
  std::istringstream names(libraries != nullptr ? libraries : "");
  for (std::string name; names >> name;) dlopen(name.c_str(), RTLD_NOW);
  return troth::run<root>(argc, argv);
}
