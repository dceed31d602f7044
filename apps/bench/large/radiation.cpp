// Wavefronts in three dimensions: radiation is swept through a long box of blocks, from each of four edges of
// one end. A task spawns each plane of a sweep. Each pass goes the other way, and starts from the last's
// total.
#include "bench/large/large.hpp"

namespace bench::radiation {
namespace {

constexpr double block_us = 1000;
constexpr Word sweeps = 4;
constexpr Word passes = 3;

struct Sweep {
  Word seed;
  Word side;
  Word planes;
  Word pass;
  Word corner;

  // A block's material makes it dear in every sweep. `cell` and `plane` count from the sweep's own corner.
  [[nodiscard]] Word material(Word plane, Word cell) const {
    const auto along = [](Word at, Word size, bool reversed) { return reversed ? size - 1 - at : at; };
    return hash_of(
        seed, along(plane, planes, pass % 2 == 1),
        along(cell / side, side, corner / 2 == 1) * side + along(cell % side, side, corner % 2 == 1));
  }
  [[nodiscard]] double us(Word plane, Word cell) const { return block_us * heavy<7>(material(plane, cell)); }
};

Sweep sweep_of(const Settings& settings, Word pass, Word corner) {
  const double blocks = share_of_work(settings, block_us * sweeps * passes);
  const Word side = rounded(std::cbrt(blocks / 16));
  return {settings.seed, side, rounded(blocks / static_cast<double>(side * side)), pass, corner};
}

using Plane = std::vector<future<Payload>>;

Payload cross(Sweep sweep, Word plane, Word cell, const Payload& behind, const Payload& north,
              const Payload& west) {
  burn(sweep.us(plane, cell));
  Payload flux(rounded(128 * heavy<6>(std::rotr(sweep.material(plane, cell), 8))),
               mix(word_of(behind), word_of(north), word_of(west)));
  return flux;
}

Plane advance(Sweep sweep, Word plane, Word source, Plane fluxes) {
  const future<Payload> wall = troth::ready(Payload{source + sweep.corner});
  fluxes.resize(sweep.side * sweep.side, wall);
  for (Word cell = 0; cell < fluxes.size(); ++cell) {
    fluxes[cell] =
        spawn<cross>(sweep, plane, cell, fluxes[cell], cell < sweep.side ? wall : fluxes[cell - sweep.side],
                     cell % sweep.side == 0 ? wall : fluxes[cell - 1]);
  }
  return fluxes;
}

future<Word> far_corner(const Plane& fluxes) { return spawn<word_of>(fluxes.back()); }

troth::task<Word> iterate(Settings settings) {
  Word source = settings.seed;
  for (Word pass = 0; pass < passes; ++pass) {
    std::vector<future<Word>> leaks;
    for (Word corner = 0; corner < sweeps; ++corner) {
      const Sweep sweep = sweep_of(settings, pass, corner);
      future<Plane> fluxes = troth::ready(Plane{});
      for (Word plane = 0; plane < sweep.planes; ++plane)
        fluxes = spawn<advance>(sweep, plane, source, fluxes);
      leaks.push_back(spawn<far_corner>(fluxes));
    }
    source = co_await spawn<digest>(leaks);
  }
  co_return source;
}

Word evaluate_sweep(Evaluation& found, const Sweep& sweep, Stamped wall) {
  std::vector<Stamped> fluxes(sweep.side * sweep.side, wall);
  for (Word plane = 0; plane < sweep.planes; ++plane) {
    for (Word cell = 0; cell < fluxes.size(); ++cell) {
      const Stamped north = cell < sweep.side ? wall : fluxes[cell - sweep.side];
      const Stamped west = cell % sweep.side == 0 ? wall : fluxes[cell - 1];
      fluxes[cell] = {mix(fluxes[cell].word, north.word, west.word),
                      found.run(std::max({fluxes[cell].us, north.us, west.us}), sweep.us(plane, cell))};
    }
  }
  return fluxes.back().word;
}

Evaluation evaluate(const Settings& settings) {
  Evaluation found{settings.seed};
  for (Word pass = 0; pass < passes; ++pass) {
    const double start_us = found.chain_us;
    std::vector<Word> leaks(sweeps);
    for (Word corner = 0; corner < sweeps; ++corner)
      leaks[corner] =
          evaluate_sweep(found, sweep_of(settings, pass, corner), {found.answer + corner, start_us});
    found.answer = digest(leaks);
  }
  return found;
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<iterate, evaluate>>(settings); }

}  // namespace bench::radiation
