// Three groups, and a trunk that works on the first one's result in eight chains.
// Usage: busy_trunk FOLDER marked|stages|droppable|shared|tied
// A chain lasts while FOLDER has a file of its name. Each of its steps adds a line to FOLDER/trail.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Bytes = troth::buffer<char>;

std::filesystem::path folder;
std::string shape;

future<int> chain(const std::string& name, int index, long step) {
  std::ofstream(folder / "trail", std::ios::app) << name << index << '.' << step << ' ' << getpid() << '\n';
  usleep(10'000);
  return exists(folder / name) ? spawn<chain>(name, index, step + 1) : troth::ready(1);
}

Bytes same(const Bytes& bytes) { return bytes; }
int count(const std::vector<int>& ends) { return static_cast<int>(ends.size()); }

future<int> group(int index, const Bytes& /*one*/, const Bytes& /*other*/) {
  return spawn<chain>(std::string(index == 0 ? "first" : "other"), index, 0);
}

future<int> fan_out(int /*first*/) {
  std::vector<future<int>> ends(8);
  for (int index = 0; future<int> & end : ends)
    end = spawn<chain>({.droppable = shape == "droppable"}, std::string("trunk"), index++, 0);
  return spawn<count>(ends);
}

future<int> root(const std::vector<std::string>& /*arguments*/) {
  Bytes bytes(shape == "shared" ? 128 : 1024);
  std::fill_n(bytes.mutable_data(), bytes.size(), 'x');
  const future<Bytes> one = troth::ready(std::move(bytes));
  const future<Bytes> other = spawn<same>(one);
  std::vector<future<int>> ends(3);
  for (int index = 0; future<int> & end : ends) {
    if (shape == "stages") {
      end = spawn<count>({.may_group = troth::stage::last},
                         std::vector{spawn<group>({.may_group = troth::stage::first}, index, one, other)});
    } else {
      end = spawn<group>({.team = troth::part(index, 3), .group = true}, index, one, other);
    }
    ++index;
  }
  ends[0] = spawn<fan_out>(ends[0]);
  if (shape == "tied")
    ends[1] = spawn<count>({.team = troth::part(1, 3), .group = true}, std::vector{ends[0], ends[1]});
  return spawn<count>(ends);
}

}  // namespace

int main(int argc, char** argv) {
  folder = argv[1];
  shape = argv[2];
  return troth::run<root>(argc, argv);
}
