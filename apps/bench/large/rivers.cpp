// A braided river, as streams of plain tasks. Each channel merges the streams of two neighbours upstream, and
// its own splits among those below. What leaves the last reach enters the first, eight parcels later.
#include "bench/large/large.hpp"

namespace bench::rivers {
namespace {

constexpr Word reaches = 8;
constexpr Word parcels_in_flight = 8;
constexpr double parcel_us = 150;

struct Channel {
  Word seed;
  Word number;  // reach by reach

  [[nodiscard]] Word traits() const { return hash_of(seed, number); }
  [[nodiscard]] double us(Word left) const {
    return parcel_us * heavy<2>(traits()) * heavy<7>(hash_of(traits(), left));
  }
  [[nodiscard]] Word parcel_words() const { return rounded(24 * heavy<6>(std::rotr(traits(), 8))); }

  // One stream comes from straight above, and this is the other.
  [[nodiscard]] Word tributary(Word width) const {
    Draws draws(seed, number);
    const Word distance = (1 + draws.skewed_below(6, 3)) % width;
    return (number + (draws.below(2) == 0 ? distance : width - distance)) % width;
  }
};

struct River {
  Word width;
  Word parcels;
};

River river_of(const Settings& settings) {
  const double column_parcels = share_of_work(settings, parcel_us * reaches);
  const Word width = 1 + rounded(std::sqrt(column_parcels / 8));
  return {width, rounded(column_parcels / static_cast<double>(width))};
}

struct Parcel {
  Payload silt;
  future<Parcel> next;
};

Parcel flow(Channel channel, Word left, Word bed, const Parcel& above, const Parcel& tributary) {
  burn(channel.us(left));
  bed = mix(bed, word_of(above.silt), word_of(tributary.silt));
  return {Payload(channel.parcel_words(), bed),
          left == 1 ? future<Parcel>() : spawn<flow>(channel, left - 1, bed, above.next, tributary.next)};
}

future<Word> last_of(const Parcel& parcel) {
  return parcel.next.valid() ? spawn<last_of>(parcel.next) : troth::ready(word_of(parcel.silt));
}

void pump(const Parcel& parcel, promise<Parcel> inlet) { inlet.set_value(parcel); }

future<Word> run_river(const Settings& settings) {
  const River river = river_of(settings);
  std::vector<promise<Parcel>> inlets(river.width);
  std::vector<future<Parcel>> streams(river.width);
  for (Word column = 0; column < river.width; ++column) {
    streams[column] = inlets[column].get_future();
    for (Word early = 0; early < parcels_in_flight; ++early)
      streams[column] = troth::ready(Parcel{{settings.seed + column}, streams[column]});
  }
  for (Word reach = 0; reach < reaches; ++reach) {
    const std::vector<future<Parcel>> above = streams;
    for (Word column = 0; column < river.width; ++column) {
      const Channel channel{settings.seed, reach * river.width + column};
      streams[column] =
          spawn<flow>(channel, river.parcels, Word{0}, above[column], above[channel.tributary(river.width)]);
    }
  }
  std::vector<future<Word>> ends(river.width);
  for (Word column = 0; column < river.width; ++column) {
    spawn<pump>(streams[column], std::move(inlets[column]));
    ends[column] = spawn<last_of>(streams[column]);
  }
  return spawn<digest>(ends);
}

Evaluation evaluate(const Settings& settings) {
  const River river = river_of(settings);
  Evaluation found;
  std::vector<Stamped> springs(river.width);
  for (Word column = 0; column < river.width; ++column) springs[column].word = settings.seed + column;
  std::vector<std::vector<Stamped>> in_flight(parcels_in_flight, springs);
  std::vector<std::vector<Stamped>> beds(reaches, std::vector<Stamped>(river.width));
  for (Word parcel = 0; parcel < river.parcels; ++parcel) {
    std::vector<Stamped>& pumped = in_flight[parcel % parcels_in_flight];
    for (Word reach = 0; reach < reaches; ++reach) {
      const std::vector<Stamped>& above = reach == 0 ? pumped : beds[reach - 1];
      for (Word column = 0; column < river.width; ++column) {
        const Channel channel{settings.seed, reach * river.width + column};
        const Stamped& other = above[channel.tributary(river.width)];
        Stamped& bed = beds[reach][column];
        bed = {mix(bed.word, above[column].word, other.word),
               found.run(std::max({bed.us, above[column].us, other.us}), channel.us(river.parcels - parcel))};
      }
    }
    pumped = beds.back();
  }
  for (const Stamped& bed : beds.back()) found.answer = mix(found.answer, bed.word, 0);
  return found;
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<run_river, evaluate>>(settings); }

}  // namespace bench::rivers
