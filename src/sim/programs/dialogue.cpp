#include "sim/programs/dialogue.hpp"

#include <fmt/format.h>

#include <numeric>

#include "sim/timeline.hpp"
#include "troth/troth.hpp"

namespace troth::sim {
namespace dialogue {
namespace {

using Count = std::uint64_t;

// How the job holds up its side of one talk.
enum class Style : std::uint8_t {
  tail_calls,
  coroutine,
  ahead,    // it asks for every message at once
  groups,   // each turn is a group
  unheard,  // groups emit files that answer no message
  count,
};

struct Talk {
  Count id = 0;
  std::uint32_t turns = 0;
  Style style{};

  [[nodiscard]] std::string name(Count turn) const { return fmt::format("{:x}-{}", id, turn); }
  [[nodiscard]] std::string message(Count turn) const {
    Dice dice(mix(id, turn));
    std::string bytes(dice.among<std::size_t>({0, 8, 700, 70'000}), '\0');
    std::iota(bytes.begin(), bytes.end(), static_cast<unsigned char>(dice.any()));
    return bytes;
  }
};

std::vector<Talk> talks_of(Count seed) {
  Dice dice(mix(seed, 98));
  std::vector<Talk> talks(dice.between(1, 3));
  for (Talk& talk : talks)
    talk = {dice.any(), dice.between(1, 6), static_cast<Style>(dice.below(static_cast<Count>(Style::count)))};
  return talks;
}

// As the client last saw them.
const Files* kept_files = nullptr;

std::string reversed(const buffer<char>& message) {
  spend(60us);
  return {std::reverse_iterator(message.end()), std::reverse_iterator(message.begin())};
}

task<Count> confirm(std::string name, future<void> emitted) {
  co_await emitted;
  expect(kept_files->contains(name), "G9: a task went on before its file was kept");
  co_return 1;
}

future<std::string> hear_in_vain() { return spawn<reversed>(receive("never sent")); }

future<Count> answer(const Talk& talk, Count turn, const future<buffer<char>>& message) {
  const std::string name = talk.name(turn);
  const future<std::string> reply = spawn<reversed>({.place = on_machine(talk.id + turn)}, message);
  if (turn == 2) emit(name, reply);
  if (turn == 1) (void)receive("never sent");
  if (turn == 3) (void)spawn<hear_in_vain>({.place = on_machine(talk.id), .droppable = true});
  return spawn<confirm>(name, emit(name, reply));
}

future<Count> hear_and_answer(const Talk& talk, Count turn) {
  return answer(
      talk, turn,
      talk.style == Style::unheard ? ready(detail::buffer_of(talk.message(turn))) : receive(talk.name(turn)));
}

future<buffer<char>> hear(const std::string& name) { return receive(name); }

future<Count> go_on(const memo& table, const Talk& talk, Count turn, Count /*last*/) {
  if (turn == talk.turns) return ready(turn);
  const auto message = turn % 2 == 0 ? table.spawn<hear>(talk.name(turn))
                                     : spawn<hear>({.place = on_machine(turn + 1)}, talk.name(turn));
  return spawn<go_on>({.place = on_machine(turn)}, table, talk, turn + 1, answer(talk, turn, message));
}

task<Count> converse(Talk talk) {
  for (Count turn = 0; turn < talk.turns; ++turn) {
    const std::string name = talk.name(turn);
    const buffer<char> message = co_await receive(name);
    emit(name, reversed(message));
  }
  co_return talk.turns;
}

Count sum(const std::vector<Count>& counts) { return std::reduce(counts.begin(), counts.end()); }

future<Count> root(const std::vector<std::string>& arguments) {
  std::vector<future<Count>> turns;
  for (const Talk& talk : talks_of(std::stoull(arguments.at(0)))) {
    if (talk.style == Style::tail_calls) turns.push_back(spawn<go_on>(memo(), talk, Count{0}, Count{0}));
    if (talk.style == Style::coroutine)
      turns.push_back(spawn<converse>({.place = on_machine(talk.id)}, talk));
    for (Count turn = 0; talk.style >= Style::ahead && turn < talk.turns; ++turn) {
      const hints wishes{.team = part(turn, talk.turns), .group = talk.style != Style::ahead};
      turns.push_back(spawn<hear_and_answer>(wishes, talk, turn));
    }
  }
  return spawn<sum>(turns);
}

}  // namespace
}  // namespace dialogue

Program dialogue_program(std::uint64_t seed) {
  const std::vector<dialogue::Talk> talks = dialogue::talks_of(seed);
  Program program{.entry = &detail::enter<dialogue::root>,
                  .arguments = {std::to_string(seed)},
                  .counts_tasks = false,
                  .ample_bytes = std::size_t{32} << 20};
  for (const dialogue::Talk& talk : talks) {
    for (std::uint32_t turn = 0; turn < talk.turns; ++turn)
      std::ranges::reverse(program.emitted[talk.name(turn)] = talk.message(turn));
  }
  program.result = std::to_string(program.emitted.size());
  program.tasks = 8 * program.emitted.size();
  program.client = [talks](const Files& emitted) {
    dialogue::kept_files = &emitted;
    Files messages;
    for (const dialogue::Talk& talk : talks) {
      for (std::uint32_t turn = 0; turn < talk.turns; ++turn) {
        if (turn == 0 || emitted.contains(talk.name(turn - 1)))
          messages[talk.name(turn)] = talk.message(turn);
      }
    }
    return messages;
  };
  return program;
}

}  // namespace troth::sim
