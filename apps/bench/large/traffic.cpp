// Traffic on a ring road. Each stretch is a coroutine, which trades a report with both neighbours at every
// step, on streams of promises. While a stretch is congested it splits in two, and afterwards the halves
// merge.
#include "bench/large/large.hpp"

namespace bench::traffic {
namespace {

constexpr Word district_cells = 8;
constexpr Word steps_for_each_cell = 8;  // for which a stretch stays split or whole
constexpr double step_us = 120;
constexpr double survey_us = 2000;               // with which each district starts
constexpr double stretches_in_a_district = 2.6;  // on average

struct Road {
  Word seed;
  Word districts;
  Word steps;

  [[nodiscard]] bool is_split(Word first, Word cells, Word step) const {
    const Word congestion = 2 + hash_of(seed, first / district_cells / 8) % 5;  // in eighths
    return cells > 1 && hash_of(seed + cells, first, step / (cells * steps_for_each_cell)) % 8 < congestion;
  }
  [[nodiscard]] double us(Word first, Word step) const {
    return step_us * heavy<7>(hash_of(~seed, first, step));
  }
  [[nodiscard]] Word report_words(Word cell) const { return rounded(12 * heavy<6>(hash_of(seed + 1, cell))); }
};

Road road_of(const Settings& settings) {
  const double district_steps = share_of_work(settings, step_us * stretches_in_a_district);
  const Word districts = 1 + rounded(std::sqrt(district_steps / 2.5));
  return {settings.seed, districts, rounded(district_steps / static_cast<double>(districts))};
}

struct Report {
  Payload cars;
  future<Report> later;
};

// A length of a stream that is still to be written, and what follows it.
struct Outlet {
  promise<Report> next;
  future<Report> afterwards;

  void send(Payload cars, bool is_last) {
    if (is_last) return next.set_value({std::move(cars), afterwards});
    promise<Report> following;
    next.set_value({std::move(cars), following.get_future()});
    next = std::move(following);
  }

  // Gives away the next length, which may be all that is left.
  Outlet lend(bool is_last) {
    if (is_last) return {std::move(next), afterwards};
    Outlet lent{std::exchange(next, promise<Report>()), {}};
    lent.afterwards = next.get_future();
    return lent;
  }
};

struct Stretch {
  Word first;
  std::vector<Word> cells;
  future<Report> from_left;
  future<Report> from_right;
};

void move_cars(std::vector<Word>& cells, Word left, Word right) {
  for (Word cell = 0; cell < cells.size(); ++cell)
    left =
        std::exchange(cells[cell], mix(left, cells[cell], cell + 1 < cells.size() ? cells[cell + 1] : right));
}

troth::task<Stretch> drive(Road road, Stretch own, Word step, Word end, Outlet to_left, Outlet to_right) {
  const Word size = own.cells.size();
  if (size == district_cells) burn(survey_us);
  while (step < end) {
    if (road.is_split(own.first, size, step)) {
      const Word until = std::min(end, step + size * steps_for_each_cell);
      const auto middle = own.cells.begin() + static_cast<long>(size / 2);
      Outlet rightward;
      Outlet leftward;
      Stretch left{
          own.first, {own.cells.begin(), middle}, std::move(own.from_left), leftward.next.get_future()};
      Stretch right{own.first + size / 2,
                    {middle, own.cells.end()},
                    rightward.next.get_future(),
                    std::move(own.from_right)};
      const auto left_end =
          spawn<drive>(road, std::move(left), step, until, to_left.lend(until == end), std::move(rightward));
      const auto right_end =
          spawn<drive>(road, std::move(right), step, until, std::move(leftward), to_right.lend(until == end));
      own = co_await left_end;
      const Stretch& other = co_await right_end;
      own.cells.insert(own.cells.end(), other.cells.begin(), other.cells.end());
      own.from_right = other.from_right;
      step = until;
      continue;
    }
    to_left.send(Payload(road.report_words(own.first), own.cells.front()), step + 1 == end);
    to_right.send(Payload(road.report_words(own.first + size), own.cells.back()), step + 1 == end);
    const Report left = co_await own.from_left;
    const Report right = co_await own.from_right;
    own.from_left = left.later;
    own.from_right = right.later;
    burn(road.us(own.first, step++));
    move_cars(own.cells, word_of(left.cars), word_of(right.cars));
  }
  co_return own;
}

Word census(const std::vector<Stretch>& stretches) {
  std::vector<Word> cells;
  for (const Stretch& stretch : stretches)
    cells.insert(cells.end(), stretch.cells.begin(), stretch.cells.end());
  return digest(cells);
}

future<Word> simulate(const Settings& settings) {
  const Road road = road_of(settings);
  std::vector<Outlet> leftward(road.districts);
  std::vector<Outlet> rightward(road.districts);
  std::vector<Stretch> starts;
  for (Word district = 0; district < road.districts; ++district) {
    starts.push_back({district * district_cells,
                      std::vector<Word>(district_cells, hash_of(road.seed, district)),
                      rightward[(district + road.districts - 1) % road.districts].next.get_future(),
                      leftward[(district + 1) % road.districts].next.get_future()});
  }
  std::vector<future<Stretch>> ends(road.districts);
  for (Word district = 0; district < road.districts; ++district) {
    ends[district] = spawn<drive>(road, std::move(starts[district]), Word{0}, road.steps,
                                  std::move(leftward[district]), std::move(rightward[district]));
  }
  return spawn<census>(ends);
}

// The answer is that of one stretch that covers the road. Only the times depend on the splits.
Evaluation evaluate(const Settings& settings) {
  const Road road = road_of(settings);
  const Word count = road.districts * district_cells;
  Evaluation found;
  std::vector<Word> cells(count);
  for (Word cell = 0; cell < count; ++cell) cells[cell] = hash_of(road.seed, cell / district_cells);
  std::vector<double> ends_us(count, survey_us);
  for (Word district = 0; district < road.districts; ++district) found.run(0, survey_us);
  for (Word step = 0; step < road.steps; ++step) {
    move_cars(cells, cells.back(), cells.front());
    const std::vector<double> last_us = ends_us;
    for (Word first = 0, size = 0; first < count; first += size) {
      size = district_cells;
      while (road.is_split(first - first % size, size, step)) size /= 2;
      double start_us = std::max(last_us[(first + count - 1) % count], last_us[(first + size) % count]);
      for (Word cell = first; cell < first + size; ++cell) start_us = std::max(start_us, last_us[cell]);
      std::fill_n(&ends_us[first], size, found.run(start_us, road.us(first, step)));
    }
  }
  found.answer = digest(cells);
  return found;
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<simulate, evaluate>>(settings); }

}  // namespace bench::traffic
