// The jobs that troth-chaos submits. jobs.py computes what each must give, without the runtime.
#pragma once

#include <chrono>
#include <cstdint>
#include <numeric>
#include <string>
#include <thread>
#include <troth/troth.hpp>
#include <vector>

namespace chaos {

using Word = std::uint64_t;

inline Word mix(Word left, Word right) {
  Word word = (left ^ (right * 0x9e3779b97f4a7c15U)) + 0x632be59bd9b4e019U;
  word = (word ^ (word >> 30U)) * 0xbf58476d1ce4e5b9U;
  word = (word ^ (word >> 27U)) * 0x94d049bb133111ebU;
  return word ^ (word >> 31U);
}

inline void nap(Word milliseconds) { std::this_thread::sleep_for(std::chrono::milliseconds(milliseconds)); }

// Tells the run that a task is about to end here.
void leave_trail(Word seed, Word lane, Word step);

inline troth::hints somewhere(Word choice) {
  return {.place = troth::on_node(static_cast<int>(choice % 1024))};
}

// A payload is `first`, `first` + 1 and so on.
troth::buffer<Word> make_payload(Word first, Word words);
// The first word of an intact payload, and something else of a damaged one.
Word read_payload(const troth::buffer<Word>& payload);

inline Word fold(Word state, const std::vector<Word>& words) {
  return std::accumulate(words.begin(), words.end(), state, mix);
}

struct Shape {
  Word seed;
  Word rounds;
  Word width;
  Word nap_ms;
};

// Rounds of cells, each made in a random way from cells of the round before. `input` may be empty.
// While the file `gate` exists, the second half of the rounds goes slowly and the last does not begin.
troth::task<troth::future<troth::report>> graph(Shape shape, std::string input, std::string gate);

// Sums the cubes from `seed` on, in `rounds` trees of 2^`width` tiny tasks that have no places.
troth::task<troth::report> trees(Shape shape);

// Reads the clock each round, and lists what several readers, early and late, saw of each reading.
troth::task<troth::report> clock_readings(Shape shape);
// `width` hermits work alone for `rounds` stints, and exchange clock readings between them. The job does not
// end while the file `gate` exists.
troth::future<troth::report> hermits(Shape shape, const std::string& gate);
// `width` groups take `rounds` steps each, and wait half way while `gate` exists. Unless `trouble` is empty,
// the second is to "crash", "throw" or "deadlock" there.
troth::future<troth::report> systems(Shape shape, const std::string& trouble, const std::string& gate);
// One coroutine that awaits `width` words each round.
troth::task<troth::report> driver(Shape shape);
// `width` chains of `rounds` plain tasks, each of which leaves a trail as it begins.
troth::task<troth::report> vigil(Shape shape);
void let_watches_linger();
// One coroutine that awaits through helpers, `width` words and a few small values each round.
troth::task<troth::report> saga(Shape shape);
// Keeps `width` values of 1 MiB alive, and replaces one each round.
troth::task<troth::report> hoard(Shape shape);
// Each round, `width` tasks and their results hold one new buffer, and one that lasts for the whole job.
troth::task<troth::report> sharers(Shape shape);
// Updates `width` buffers in place, eight times a round, while slow readers hold some of their versions.
troth::task<troth::report> in_place(Shape shape);
// Reads `input` in `rounds` parts, and returns them as the pieces of a file.
troth::task<troth::report> scan(Shape shape, std::string input);
// Answers each of `rounds` messages with `width` emitted files, from groups if the seed is even.
troth::future<troth::report> talk(Shape shape);
// A round's message, and the task that emits one of its files.
troth::future<troth::buffer<Word>> listen(Word round);
troth::future<void> tell(Shape shape, Word round, Word column, Word state);
// Makes `width` MiB from `input`, keeps them while it talks for `rounds`, and returns them as a file.
troth::future<troth::report> medley(Shape shape, const std::string& input);

// These must fail, after `rounds` naps.
troth::task<troth::report> crash(Shape shape);
troth::task<troth::report> replays_differently(Shape shape);
troth::task<troth::report> set_twice(Shape shape);
troth::task<troth::report> drop_promise(Shape shape);
troth::task<troth::report> deadlock(Shape shape);

}  // namespace chaos
