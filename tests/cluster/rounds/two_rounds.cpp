// Two rounds of three groups, with a stage of the trunk's between them. Usage: two_rounds FOLDER TABLES
// A stage lasts while FOLDER has a file of its name. Each of its steps adds a line to FOLDER/trail. The trunk
// keeps TABLES values of 1 MiB to its end.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <numeric>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

std::filesystem::path folder;
long tables = 0;

void note(const std::string& name) {
  std::ofstream(folder / "trail", std::ios::app) << name << ' ' << getpid() << '\n';
}

future<long> stage(const std::string& name, long steps, long /*earlier*/) {
  note(name + "." + std::to_string(steps));
  usleep(10'000);
  return exists(folder / name) ? spawn<stage>(name, steps + 1, 0) : troth::ready(1L);
}

// A stage of one task. No checkpoint can pass it, unless FOLDER/passable exists.
long busy(long first) {
  for (long left = exists(folder / "passable") ? 0 : 70'000; left > 0; --left) (void)troth::ready(left);
  note("busy");
  while (exists(folder / "busy")) usleep(10'000);
  return first;
}

troth::buffer<char> table(long index) {
  troth::buffer<char> bytes(1 << 20);
  std::fill_n(bytes.mutable_data(), bytes.size(), static_cast<char>(index));
  return bytes;
}

long keep(const troth::buffer<char>& /*table*/, long /*end*/) { return 0; }
long total(const std::vector<long>& parts) { return std::reduce(parts.begin(), parts.end()); }

future<long> sweep(const std::string& name, long earlier) {
  std::vector<future<long>> parts;
  for (long index = 0; index < 3; ++index) {
    const troth::hints hints{.priority = index, .team = troth::part(index, 3), .group = true};
    parts.push_back(spawn<stage>(hints, name + std::to_string(index), 0, earlier));
  }
  parts.front() = spawn<busy>(parts.front());
  return spawn<total>(parts);
}

future<long> root(const std::vector<std::string>& /*arguments*/) {
  const future<long> between = spawn<stage>(std::string("between"), 0, spawn<sweep>(std::string("early"), 0));
  const future<long> end = spawn<sweep>(std::string("late"), between);
  std::vector<future<long>> parts{end};
  for (long index = 0; index < tables; ++index) {
    const troth::hints there{.place = troth::on_machine(index)};
    parts.push_back(spawn<keep>(there, spawn<table>(there, index), end));
  }
  return spawn<total>(parts);
}

}  // namespace

int main(int argc, char** argv) {
  folder = argv[1];
  tables = std::stol(argv[2]);
  return troth::run<root>(argc, argv);
}
