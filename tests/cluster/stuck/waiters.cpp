// waiters WAY FOLDER [PREFIX]: tasks that take long, or read from a mount that hangs where the program's path
// begins with the pattern PREFIX. Each adds a line to FOLDER/runs. FOLDER/mount is the hung file, a FIFO,
// while it exists.
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <mutex>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

using namespace std::chrono_literals;
using troth::future;
using troth::spawn;
using Arguments = std::vector<std::string>;

// Longer than a task that shows no progress is first waited for.
constexpr std::chrono::seconds long_while = 16s;

void note_run(const Arguments& arguments) {
  std::ofstream(arguments.at(1) + "/runs", std::ios::app) << arguments.at(0) << '\n';
}

// NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
int run(const std::string& command) { return std::system(command.c_str()); }

void compute() {
  for (const auto end = std::chrono::steady_clock::now() + long_while;
       std::chrono::steady_clock::now() < end;) {
  }
}

// Of two calls, the first holds the lock for long.
void take_turns(const Arguments& arguments) {
  if (std::filesystem::create_directory(arguments.at(1) + "/first-" + arguments.at(0)))
    std::this_thread::sleep_for(long_while);
}

long take_long(const Arguments& arguments) {
  note_run(arguments);
  const std::string& way = arguments.at(0);
  if (way == "computes") compute();
  if (way == "joins") std::thread(compute).join();
  if (way == "child" && run("sleep 16") != 0) return -1;
  if (way == "orphan" && run("(sleep 16 &) | cat") != 0) return -1;
  if (way == "mutex") {
    static std::mutex library;
    const std::lock_guard hold(library);
    take_turns(arguments);
  }
  if (way == "flock") {
    const int folder = open(arguments.at(1).c_str(), O_RDONLY | O_CLOEXEC);
    flock(folder, LOCK_EX);
    take_turns(arguments);
    close(folder);
  }
  return 1;
}

long look_up(const Arguments& arguments) {
  note_run(arguments);
  if (fnmatch((arguments.at(2) + '*').c_str(), std::filesystem::read_symlink("/proc/self/exe").c_str(), 0) ==
      0)
    std::ifstream(arguments.at(1) + "/mount").get();
  return 1;
}

// The tool leaves the node's process group and folder, and adds its id to FOLDER/tools.
long look_up_by_tool(const Arguments& arguments) {
  return run("cd " + arguments.at(1) + " && setsid -w sh -c 'echo $$ >>tools; exec cat mount'; true");
}

long sum(const std::vector<long>& terms) { return std::reduce(terms.begin(), terms.end()); }
long one(long /*group*/) { return 1; }
long in_group(long /*group*/, const Arguments& arguments) { return look_up(arguments); }
long gather(const std::vector<long>& terms, const Arguments& arguments) {
  return sum(terms) + look_up(arguments);
}

troth::task<long> look_up_and_wait(Arguments arguments) {
  const long found = look_up(arguments);
  co_await troth::receive("end");
  co_return found;
}

future<long> root(const Arguments& arguments) {
  const std::string& way = arguments.at(0);
  const auto on = [](std::uint64_t machine) {
    return troth::hints{.place = troth::on_machine(machine), .pinned = true};
  };
  if (way == "pinned") return spawn<look_up>(on(1), arguments);
  if (way == "tool") return spawn<look_up_by_tool>(arguments);
  if (way == "replayed") return spawn<look_up_and_wait>(on(1), arguments);
  std::vector<future<long>> terms;
  if (way == "everywhere") {
    for (std::uint64_t machine = 0; machine < 5; ++machine)
      terms.push_back(spawn<look_up>(on(machine), arguments));
    return spawn<sum>(terms);
  }
  if (way == "group" || way == "trunk") {
    for (std::uint32_t group = 0; group < 3; ++group) {
      const troth::hints apart{.team = troth::part(group, 3), .group = true};
      terms.push_back(way == "group" ? spawn<in_group>(apart, group, arguments) : spawn<one>(apart, group));
    }
    return way == "group" ? spawn<sum>(terms) : spawn<gather>(terms, arguments);
  }
  terms.push_back(spawn<take_long>(way == "mutex" ? on(0) : troth::hints{}, arguments));
  if (way == "mutex" || way == "flock")
    terms.push_back(spawn<take_long>(on(way == "flock" ? 1 : 0), arguments));
  return spawn<sum>(terms);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
