// Three groups, and a trunk that works on the first one's result in eight chains.
// Usage: busy_trunk FOLDER marked|stages|kept|droppable|large|shared|remote|tied|unread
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

void let_go(int /*first*/, const std::vector<future<int>>& /*inner*/) {}

// The last stage's result is large, and is read outside.
future<int> keep(int trunk, std::vector<future<int>> ends) {
  ends.push_back(troth::ready(trunk));
  return spawn<count>({.may_group = troth::stage::first}, ends);
}

future<int> root(const std::vector<std::string>& /*arguments*/) {
  Bytes bytes(shape == "shared" ? 128 : shape == "large" ? 10 << 20 : 1024);
  std::fill_n(bytes.mutable_data(), bytes.size(), 'x');
  const troth::hints away{.place = troth::on_machine(1)};
  const future<Bytes> one = shape == "remote" ? spawn<same>(away, bytes) : troth::ready(std::move(bytes));
  const future<Bytes> other = shape == "remote" ? spawn<same>(away, one) : spawn<same>(one);
  std::vector<future<int>> ends(3);
  for (int index = 0; future<int> & end : ends) {
    if (shape == "stages" || shape == "kept") {
      end = spawn<count>({.may_group = troth::stage::last},
                         std::vector{spawn<group>({.may_group = troth::stage::first}, index, one, other)});
    } else {
      end = spawn<group>({.team = troth::part(index, 3), .group = true}, index, one, other);
    }
    ++index;
  }
  if (shape == "unread") {
    (void)spawn<let_go>(ends[0], std::vector{ends[1]});
    ends[1] = spawn<count>({.team = troth::part(1, 3), .group = true}, std::vector{ends[1]});
  }
  ends[0] = spawn<fan_out>(ends[0]);
  if (shape == "kept") return spawn<keep>(ends[0], std::vector{ends[1], ends[2]});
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
