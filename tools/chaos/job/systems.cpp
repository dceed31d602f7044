#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "jobs.hpp"

namespace chaos {
namespace {

struct System {
  Shape shape;
  Word index;
  std::string gate;
  std::string trouble;
};

// The readings differ in every run of their tasks.
struct Outcome {
  Word digest;
  Word shared_reading;
  Word reading;
  troth::future<troth::buffer<Word>> first_payload;
};

Word read_clock() { return std::chrono::system_clock::now().time_since_epoch().count(); }

// Tells a test which run of the system this is, and where. A node works in its machine's folder.
bool is_held(const System& system, Word reading) {
  if (system.gate.empty() || !std::filesystem::exists(system.gate)) return false;
  const std::string name = system.gate + "." + std::to_string(system.index);
  const std::string draft = name + "-" + std::to_string(read_clock());
  std::ofstream(draft) << reading << ' ' << std::filesystem::current_path().string();
  std::filesystem::rename(draft, name);
  return true;
}

Word slowness(const System& system) {
  std::string folder;
  std::ifstream(system.gate + ".slow") >> folder;
  return !folder.empty() && std::filesystem::current_path().string().starts_with(folder) ? 100 : 1;
}

Outcome pass_on(const Outcome& outcome, troth::promise<Outcome> own) {
  own.set_value(outcome);
  return outcome;
}

troth::future<Outcome> go_wrong(const System& system) {
  if (system.trouble == "crash") std::abort();
  if (system.trouble == "throw") throw std::runtime_error("the matrix is singular");
  troth::promise<Outcome> never({.label = "ouroboros"});
  const troth::future<Outcome> input = never.get_future();
  return troth::spawn<pass_on>(input, std::move(never));
}

troth::future<Outcome> take_step(const System& system, Outcome outcome, Word step,
                                 const troth::buffer<Word>& payload) {
  const Shape& shape = system.shape;
  outcome.digest = read_payload(payload);
  if (step == shape.rounds) return troth::ready(outcome);
  if (step == shape.rounds / 2 && system.index == 1 && !system.trouble.empty()) return go_wrong(system);
  nap(shape.nap_ms * slowness(system));
  leave_trail(shape.seed, system.index, step);
  const bool stays = step == shape.rounds / 2 && is_held(system, outcome.reading);
  const Word next = stays ? outcome.digest : mix(outcome.digest, step++);
  return troth::spawn<take_step>(somewhere(step == shape.rounds / 2 ? 0 : step), system, outcome, step,
                                 troth::spawn<make_payload>(somewhere(next), next, 1 + next % 4096));
}

troth::future<Outcome> begin_system(const System& system, Word shared_reading) {
  std::cout << "system " + std::to_string(system.index) + " begins\n" << std::flush;
  const Word reading = read_clock();
  const Outcome outcome{0, shared_reading, reading,
                        troth::spawn<make_payload>(somewhere(1), reading, Word{1000})};
  return troth::spawn<take_step>(system, outcome, Word{0}, make_payload(system.shape.seed, 1));
}

Word check_payload(const Outcome& outcome, Word shared_reading, const troth::buffer<Word>& payload) {
  const bool is_one_run =
      outcome.shared_reading == shared_reading && read_payload(payload) == outcome.reading;
  return is_one_run ? outcome.digest : 0;
}

troth::future<Word> check_outcome(const Outcome& outcome, Word shared_reading) {
  return troth::spawn<check_payload>(outcome, shared_reading, outcome.first_payload);
}

troth::report agree(const std::vector<Word>& digests) {
  const bool alike = std::ranges::count(digests, digests.front()) == std::ssize(digests);
  return {alike ? std::to_string(digests.front()) : "the systems differ", {}};
}

}  // namespace

troth::future<troth::report> systems(Shape shape, const std::string& trouble, const std::string& gate) {
  leave_trail(shape.seed, shape.width, 0);
  const troth::future<Word> shared_reading = troth::spawn<read_clock>(somewhere(shape.seed));
  std::vector<troth::future<Word>> digests;
  for (Word index = 0; index < shape.width; ++index) {
    const troth::hints own{.priority = index, .team = troth::part(index, shape.width), .group = true};
    digests.push_back(troth::spawn<check_outcome>(
        troth::spawn<begin_system>(own, System{shape, index, gate, trouble}, shared_reading),
        shared_reading));
  }
  return troth::spawn<agree>(digests);
}

}  // namespace chaos
