// Jobs that read the clock, hold much history, or must end with an error that names a promise.
#include <csignal>
#include <utility>
#include <vector>

#include "jobs.hpp"

namespace chaos {
namespace {

using troth::future;
using troth::promise;
using troth::report;
using troth::spawn;
using troth::task;

report text_report(std::string text) {
  report result;
  result.text = std::move(text);
  return result;
}

Word now() { return static_cast<Word>(std::chrono::steady_clock::now().time_since_epoch().count()); }

Word copy_after(Word value, Word /*gate*/) { return value; }

Word nap_after(Word before, Word milliseconds) {
  nap(milliseconds);
  return before + 1;
}

Word stamp_after(Word /*gate*/) { return now(); }

// Set after `rounds` naps, one after another, on changing nodes.
future<Word> delay(const Shape& shape) {
  future<Word> last = troth::ready<Word>(0);
  for (Word round = 0; round < shape.rounds; ++round) {
    last = spawn<nap_after>(somewhere(mix(shape.seed, round)), last, shape.nap_ms);
  }
  return last;
}

troth::buffer<Word> produce(Word value, Word words, Word milliseconds) {
  nap(milliseconds);
  return make_payload(value, words);
}

Word keep_watch(Shape shape, Word lane, Word round, Word before) {
  leave_trail(shape.seed, lane, round);
  nap(shape.nap_ms);
  return mix(before, round);
}

Word always_crashes(Word gate) { return gate + static_cast<Word>(std::raise(SIGSEGV)); }

void set_both(Word gate, promise<Word> target) {
  target.set_value(gate);
  target.set_value(gate + 1);
}

void set_once(Word value, promise<Word> target) { target.set_value(value); }

void set_never(Word /*gate*/, promise<Word> /*target*/) {}

// Hands a labelled promise to `Setter` after the delay. With `circular`, the setter also waits for that
// promise.
template <auto Setter>
future<Word> misuse(const Shape& shape, bool circular) {
  promise<Word> target(troth::promise_options{.label = "misused"});
  future<Word> value = target.get_future();
  const future<Word> gate = circular ? spawn<copy_after>(delay(shape), value) : delay(shape);
  spawn<Setter>(somewhere(shape.seed), gate, std::move(target));
  return value;
}

}  // namespace

task<report> clock_readings(Shape shape) {
  std::vector<future<Word>> stamps;
  std::vector<std::vector<future<Word>>> copies(shape.rounds);
  std::vector<std::string> seen;
  future<Word> gate = troth::ready<Word>(0);
  for (Word round = 0; round < shape.rounds; ++round) {
    stamps.push_back(spawn<stamp_after>(somewhere(mix(shape.seed, round)), gate));
    for (Word reader = 0; reader < shape.width; ++reader) {
      const Word choice = mix(mix(shape.seed, round), reader);
      const Word source = reader % 2 == 0 ? round : choice % (round + 1);
      copies[source].push_back(spawn<copy_after>(somewhere(choice >> 8U), stamps[source], gate));
    }
    gate = spawn<nap_after>(somewhere(round), stamps[round], shape.nap_ms);
    seen.push_back(std::to_string(co_await stamps[round]));
  }
  std::string text = std::to_string(shape.seed);
  for (Word round = 0; round < shape.rounds; ++round) {
    text.append(" ").append(seen[round]);
    for (const future<Word>& copy : copies[round]) {
      const Word value = co_await copy;
      text.append(",").append(std::to_string(value));
    }
  }
  co_return text_report(text);
}

task<report> driver(Shape shape) {
  Word value = shape.seed;
  for (Word round = 0; round < shape.rounds; ++round) {
    const future<troth::buffer<Word>> block = spawn<produce>(value, shape.width, shape.nap_ms);
    const troth::buffer<Word>& words = co_await block;
    value = mix(read_payload(words), round);
  }
  co_return text_report(std::to_string(value));
}

void let_watches_linger() { troth::let_linger<keep_watch>(); }

task<report> vigil(Shape shape) {
  std::vector<future<Word>> lanes;
  for (Word lane = 0; lane < shape.width; ++lane) {
    future<Word>& last = lanes.emplace_back(troth::ready(lane));
    for (Word round = 0; round < shape.rounds; ++round)
      last = spawn<keep_watch>({.place = troth::on_machine(lane + 1)}, shape, lane, round, last);
  }
  co_return text_report(std::to_string(co_await spawn<fold>(shape.seed, lanes)));
}

task<report> crash(Shape shape) {
  const future<Word> doomed = spawn<always_crashes>(somewhere(shape.seed), delay(shape));
  co_return text_report(std::to_string(co_await doomed));
}

task<report> replays_differently(Shape shape) {
  const future<Word> stamped = spawn<copy_after>(now(), delay(shape));
  co_return text_report(std::to_string(co_await stamped));
}

task<report> set_twice(Shape shape) {
  const future<Word> value = misuse<set_both>(shape, false);
  co_return text_report(std::to_string(co_await value));
}

task<report> drop_promise(Shape shape) {
  const future<Word> value = misuse<set_never>(shape, false);
  co_return text_report(std::to_string(co_await value));
}

task<report> deadlock(Shape shape) {
  const future<Word> value = misuse<set_once>(shape, true);
  co_return text_report(std::to_string(co_await value));
}

}  // namespace chaos
