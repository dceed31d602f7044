#include "sim/programs/systems.hpp"

#include "sim/timeline.hpp"
#include "troth/troth.hpp"

namespace troth::sim {
namespace systems {
namespace {

using Count = std::uint64_t;

enum class Use : std::uint8_t {
  within,    // its solves are in its group
  apart,     // they are groups of their own
  outside,   // they are not marked
  awaited,   // a coroutine spawns each when the last has ended
  promised,  // the factor also sets a promise
  late,      // the factor is given a future that only its own result leads to
  caught,    // a solve throws, and the trunk catches that
  unread,    // a solve throws, and nobody reads it
  count,
};

struct System {
  Use use;
  std::uint32_t depth;
  std::uint32_t solves;
  team share;

  System(Count seed, Count index, Count count) {
    Dice dice(mix(seed, 100 + index));
    use = seed % 3 == 0 ? Use::within : static_cast<Use>(dice.below(static_cast<Count>(Use::count)));
    depth = dice.between(0, 3);
    solves = dice.between(1, 2);
    share = dice.one_in(5) ? team() : part(index, count);
  }
};

struct Shape {
  std::uint32_t count;
  std::uint32_t rounds;
  std::uint32_t mesh_depth;

  explicit Shape(Count seed) {
    Dice dice(mix(seed, 99));
    count = dice.between(1, 6);
    rounds = dice.between(1, 2);
    mesh_depth = dice.between(0, 2);
  }
};

struct Tree {
  Count stamp = 0;
  Count mesh_stamp = 0;
  buffer<Count> words;
  std::vector<future<Tree>> children;
};

struct Reading {
  Count stamp = 0;
  Count mesh_stamp = 0;
  Count nodes = 0;
};

// Only a task with no effects may draw one, since a cut can have any other replayed.
Count last_stamp = 0;
Count draw_stamp() { return ++last_stamp; }

Count nodes_of(std::uint32_t depth) { return (Count{2} << depth) - 1; }

Tree grow(Count stamp, Count mesh_stamp, std::uint32_t depth, Count path) {
  spend(40us);
  Tree tree{stamp, mesh_stamp, buffer<Count>(mix(path, depth) % 600), {}};
  std::fill_n(tree.words.mutable_data(), tree.words.size(), stamp);
  for (Count child = 2 * path; depth != 0 && child < 2 * path + 2; ++child)
    tree.children.push_back(spawn<grow>({.place = on_machine(child)}, stamp, mesh_stamp, depth - 1, child));
  return tree;
}

Reading join(Reading own, const std::vector<Reading>& others) {
  for (const Reading& other : others) {
    expect(other.stamp == own.stamp && other.mesh_stamp == own.mesh_stamp, "G1: two runs are mixed");
    own.nodes += other.nodes;
  }
  return own;
}

future<Reading> read(const Tree& tree) {
  expect(std::ranges::count(tree.words, tree.stamp) == std::ssize(tree.words), "G1: a buffer is damaged");
  std::vector<future<Reading>> below;
  for (const future<Tree>& child : tree.children) below.push_back(spawn<read>(child));
  return spawn<join>(Reading{tree.stamp, tree.mesh_stamp, 1}, below);
}

task<Tree> factor(future<Tree> mesh, std::uint32_t depth, future<Reading> /*unread*/) {
  const Reading seen = co_await spawn<read>(mesh);
  co_return co_await spawn<grow>(spawn<draw_stamp>(), seen.stamp, depth, Count{1});
}

future<Tree> factor_and_set(future<Tree> mesh, std::uint32_t depth, promise<Count> begun) {
  begun.set_value(1);
  return spawn<factor>(mesh, depth, future<Reading>());
}

void pass_on(const Reading& reading, promise<Reading> later) { later.set_value(reading); }
Reading refuse(const Tree& /*tree*/) { throw error("singular"); }

task<Reading> read_in_turn(future<Tree> tree, team share, std::uint32_t solves, future<Reading> refused) {
  try {
    if (refused.valid()) co_await refused;
    expect(!refused.valid(), "G1: a read gave a value where an error was set");
  } catch (const error& problem) {
    expect(std::string_view(problem.what()).starts_with("singular"), "G1: an error has changed");
  }
  Reading all = co_await spawn<read>({.team = share, .group = true}, tree);
  while (--solves != 0) {
    const Reading next = co_await spawn<read>({.team = share, .group = true}, tree);
    all = join(all, {next});
  }
  co_return all;
}

Reading join_all(std::vector<Reading> readings) {
  const Reading last = readings.back();
  readings.pop_back();
  return join(last, readings);
}

future<Reading> start(const System& system, const future<Tree>& mesh) {
  const hints marked{.team = system.share, .group = true};
  const Use use = system.use;
  std::optional<promise<Reading>> later;
  const future<Tree> tree =
      use == Use::promised
          ? spawn<factor_and_set>(marked, mesh, system.depth, promise<Count>())
          : spawn<factor>(marked, mesh, system.depth,
                          use == Use::late ? later.emplace().get_future() : future<Reading>());
  if (use == Use::unread) (void)spawn<refuse>(marked, tree);
  if (use == Use::awaited || use == Use::caught) {
    return spawn<read_in_turn>(tree, system.share, system.solves,
                               use == Use::caught ? spawn<refuse>(marked, tree) : future<Reading>());
  }
  std::vector<future<Reading>> readings;
  for (std::uint32_t solve = 0; solve < system.solves; ++solve) {
    readings.push_back(spawn<read>(
        {.team = use == Use::apart ? part(solve, 7) : system.share, .group = use != Use::outside}, tree));
  }
  future<Reading> all = spawn<join_all>(readings);
  if (later) spawn<pass_on>(all, std::move(*later));
  return all;
}

future<Count> run_round(Count seed, std::uint32_t left, Count sum, const future<Tree>& mesh, const Tree& top,
                        const std::vector<Reading>& before) {
  for (const Reading& reading : before) {
    expect(reading.mesh_stamp == top.stamp, "G1: a group has seen a run that was rolled back");
    sum = mix(sum, reading.nodes);
  }
  if (left == 0) return ready(sum);
  const Shape shape(seed);
  std::vector<future<Reading>> readings;
  for (Count index = 0; index < shape.count; ++index)
    readings.push_back(start({seed, index, shape.count}, mesh));
  return spawn<run_round>(seed, left - 1, sum, mesh, mesh, readings);
}

future<Count> root(const std::vector<std::string>& arguments) {
  const Count seed = std::stoull(arguments.at(0));
  const Shape shape(seed);
  const future<Tree> mesh =
      spawn<grow>({.place = on_machine(1)}, spawn<draw_stamp>(), Count{0}, shape.mesh_depth, Count{1});
  return spawn<run_round>(seed, shape.rounds, Count{0}, mesh, mesh, std::vector<Reading>());
}

}  // namespace
}  // namespace systems

Program systems_program(std::uint64_t seed) {
  using namespace systems;
  const systems::Shape shape(seed);
  Program program{.entry = &detail::enter<systems::root>,
                  .arguments = {std::to_string(seed)},
                  .tasks = 3 + nodes_of(shape.mesh_depth) + shape.rounds,
                  .ample_bytes = std::size_t{32} << 20};
  std::uint64_t sum = 0;
  for (std::uint32_t turn = 0; turn < shape.rounds * shape.count; ++turn) {
    const System system(seed, turn % shape.count, shape.count);
    const std::uint64_t nodes = nodes_of(system.depth);
    sum = mix(sum, nodes * system.solves);
    program.tasks += 3 + 2 * nodes_of(shape.mesh_depth) + nodes + 2 * nodes * system.solves +
                     (system.use >= Use::promised ? 1 : 0);
  }
  program.result = std::to_string(sum);
  return program;
}

}  // namespace troth::sim
