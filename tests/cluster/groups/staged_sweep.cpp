// A trunk prepares, groups solve, and the trunk finishes. Usage: staged_sweep FOLDER [SETTING=NUMBER...]
// Each step adds its name and process to FOLDER/trail as it begins. A gate lasts until FOLDER/release exists.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Bytes = troth::buffer<char>;

std::filesystem::path folder;
std::map<std::string, long> settings{
    {"tables", 0},       // values of 1 MiB that the trunk keeps to its end
    {"prepare", 0},      // the trunk's steps before the groups
    {"gate_before", 0},  // whether the last of those is a gate
    {"groups", 0},       // how many
    {"marked", 1},       // whether they are marked as groups
    {"steps", 0},        // of each group
    {"gate_within", 0},  // whether each group ends with a gate
    {"result_kb", 0},    // of each group
    {"first_kb", 0},     // that the first group's result has besides
    {"busy_gate", 0},    // whether a task that no checkpoint can pass is at a gate all along
    {"gate_beside", 0},  // whether the trunk takes the first group's result through a gate
    {"wide_rounds", 0},  // rounds of 24 steps after the groups
    {"tells", 0},        // whether each group reports its progress
};

void note(const std::string& name) {
  std::ofstream(folder / "trail", std::ios::app) << name << ' ' << getpid() << '\n';
}

long step(const std::string& name, long count) {
  note(name + "." + std::to_string(count));
  usleep(10'000);
  return count + 1;
}

future<long> chain(const std::string& name, long count, long left) {
  if (settings.at("tells") != 0 && name.starts_with("group")) {
    troth::progress(1 - static_cast<double>(left) / static_cast<double>(settings.at("steps")),
                    troth::part(std::stol(name.substr(5)), settings.at("groups")));
  }
  return left == 0 ? troth::ready(count) : spawn<chain>(name, step(name, count), left - 1);
}

long gate(const std::string& name, long count) {
  if (settings.at(name) == 0) return count;
  note(name);
  while (!exists(folder / "release")) usleep(10'000);
  return count;
}

long busy_gate() {
  for (long index = 0; index < 70'000; ++index) (void)troth::ready(index);
  return gate("busy_gate", 0);
}

Bytes filled(long size, long value) {
  Bytes bytes(size);
  std::fill_n(bytes.mutable_data(), size, static_cast<char>(value));
  return bytes;
}

Bytes table(long index) {
  note("table." + std::to_string(index));
  return filled(1 << 20, index);
}

future<Bytes> solve(long index, long count) {
  const future<long> end = spawn<chain>("group" + std::to_string(index), count, settings.at("steps"));
  return spawn<filled>((settings.at("result_kb") + (index == 0 ? settings.at("first_kb") : 0)) * 1000,
                       spawn<gate>(std::string("gate_within"), end));
}

long size_after(const Bytes& bytes, long /*earlier*/) { return std::ssize(bytes); }
long total(const std::vector<long>& parts) { return std::reduce(parts.begin(), parts.end()); }

future<long> widen(long left, long sum) {
  if (left == 0) return troth::ready(sum);
  std::vector<future<long>> parts;
  for (long index = 0; index < 24; ++index)
    parts.push_back(spawn<step>("wide" + std::to_string(left), index));
  return spawn<widen>(left - 1, spawn<total>(parts));
}

future<long> root(const std::vector<std::string>& /*arguments*/) {
  const future<long> prepared = spawn<gate>(std::string("gate_before"),
                                            spawn<chain>(std::string("prepare"), 0, settings.at("prepare")));
  std::vector<future<long>> parts{prepared};
  for (long index = 0, count = settings.at("groups"); index < count; ++index) {
    const troth::hints hints{
        .priority = index, .team = troth::part(index, count), .group = settings.at("marked") != 0};
    const future<long> size = spawn<size_after>(spawn<solve>(hints, index, prepared), 0);
    parts.push_back(index == 0 ? spawn<gate>(std::string("gate_beside"), size) : size);
  }
  const future<long> end = spawn<widen>(settings.at("wide_rounds"), spawn<total>(parts));
  parts = {end};
  if (settings.at("busy_gate") != 0) parts.push_back(spawn<busy_gate>());
  for (long index = 0; index < settings.at("tables"); ++index) {
    const troth::hints there{.place = troth::on_machine(index)};
    parts.push_back(spawn<size_after>(there, spawn<table>(there, index), end));
  }
  return spawn<total>(parts);
}

}  // namespace

int main(int argc, char** argv) {
  folder = argv[1];
  for (const std::string word : std::span(argv + 2, argv + argc)) {
    const std::size_t sign = word.find('=');
    settings.at(word.substr(0, sign)) = std::stol(word.substr(sign + 1));
  }
  troth::let_linger<gate>();
  return troth::run<root>(argc, argv);
}
