// Ticks of a circuit of 64 uneven modules. Each gate is a task of 2 to 10 us, which reads two gates of the
// tick before. One in eight of those is in another module.
#include "bench/irregular/bounded.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Wires = std::vector<future<Word>>;

constexpr Word modules = 64;
constexpr int ticks_each_probe = 8;
constexpr double probe_seconds = 0.25;

struct Gate {
  Word first;
  Word second;
  bool second_is_foreign;
  double us;
};

Word size_of(Word seed, Word module) { return 16 + Draws(seed, module).skewed_below(256, 3); }
Word partner_of(Word seed, Word module) { return Draws(seed, modules + module).below(modules); }

std::vector<Gate> gates_of(Word seed, Word module) {
  Draws draws(seed, 2 * modules + module);
  std::vector<Gate> gates(size_of(seed, module));
  const Word foreign_gates = size_of(seed, partner_of(seed, module));
  for (Gate& gate : gates) {
    const bool is_foreign = draws.below(4) == 0;
    gate = {draws.below(gates.size()), draws.below(is_foreign ? foreign_gates : gates.size()), is_foreign,
            2 + 8 * draws.fraction()};
  }
  return gates;
}

Word fire(double us, Word first, Word second) {
  burn(us);
  return mix(first, second, 0);
}

Wires reset(Word seed, Word module) {
  Wires wires(size_of(seed, module));
  for (Word gate = 0; gate < wires.size(); ++gate) wires[gate] = troth::ready(mix(module, gate, 0));
  return wires;
}

Wires tick(const Settings& settings, Word module, const Wires& own, const Wires& foreign) {
  Wires wires;
  for (const Gate& gate : gates_of(settings.seed, module)) {
    wires.push_back(spawn<fire>(settings.quick ? 0 : gate.us, own[gate.first],
                                (gate.second_is_foreign ? foreign : own)[gate.second]));
  }
  return wires;
}

future<Word> probe(const Wires& wires) { return spawn<sum<Word>>(wires); }

troth::task<Word> operate(Settings settings) {
  std::vector<future<Wires>> state(modules);
  for (Word module = 0; module < modules; ++module) state[module] = spawn<reset>(settings.seed, module);
  Word seen = 0;
  for (int ticks = 1; ticks <= ticks_each_probe * repeats(settings, probe_seconds); ++ticks) {
    const std::vector<future<Wires>> last = state;
    for (Word module = 0; module < modules; ++module)
      state[module] = spawn<tick>(settings, module, last[module], last[partner_of(settings.seed, module)]);
    if (ticks % ticks_each_probe != 0) continue;
    Wires probes;
    for (const future<Wires>& wires : state) probes.push_back(spawn<probe>(wires));
    seen += co_await spawn<sum<Word>>(probes);
  }
  co_return seen;
}

Reckoning reckon(const Settings& settings) {
  Reckoning found;
  std::vector<std::vector<Word>> state(modules);
  for (Word module = 0; module < modules; ++module) {
    for (Word gate = 0; gate < size_of(settings.seed, module); ++gate)
      state[module].push_back(mix(module, gate, 0));
  }
  for (int ticks = 1; ticks <= ticks_each_probe * repeats(settings, probe_seconds); ++ticks) {
    const std::vector<std::vector<Word>> last = state;
    for (Word module = 0; module < modules; ++module) {
      state[module].clear();
      for (const Gate& gate : gates_of(settings.seed, module)) {
        const Word other = gate.second_is_foreign ? partner_of(settings.seed, module) : module;
        state[module].push_back(mix(last[module][gate.first], last[other][gate.second], 0));
        found.parallel_us += gate.us;
      }
      if (ticks % ticks_each_probe == 0) found.answer += sum(state[module]);
    }
  }
  return found;
}

}  // namespace

Figure circuit(const Settings& settings) { return spawn<times_its_bound<operate, reckon>>(settings); }

}  // namespace bench
