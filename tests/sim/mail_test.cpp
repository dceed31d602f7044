// Messages and emitted files: see runtime/task/letters.hpp.
#include "scenario.hpp"
#include "sim/programs/dialogue.hpp"

namespace troth::sim {

TEST(Mail, EveryFileIsKeptWithItsOneValueThroughAnyFault) {
  const Probes probes = run_seeds(1, 200, [](std::uint64_t seed) {
    return simulate(hostile_settings(seed, true), dialogue_program(seed));
  });
  for (const Probe reached : {Probe::files_emitted_again, Probe::messages_awaited, Probe::restores,
                              Probe::groups_run, Probe::ungrouped, Probe::read_back_bytes})
    EXPECT_GT(probes[reached], 0U) << Probes::names.at(static_cast<std::size_t>(reached));
}

namespace {
namespace stray_mail {

using Bytes = buffer<char>;
using Word = std::uint64_t;

Word size_of(const Bytes& message) { return message.size(); }
Word dawdle(Word word) {
  spend(2ms);
  return word;
}

// It is sent "end", and no other message.
template <auto Root>
Program correspondent() {
  Program program = program_of<Root>(3, 100);
  program.counts_tasks = false;
  program.client = [](const Files& /*emitted*/) { return Files{{"end", "end"}}; };
  return program;
}

void run_with_and_without_faults(const Program& program) {
  run_seeds(2, unruly(1), program);
  run_seeds(12, often_restored(3), program);
  run_seeds(1, 12, [&](std::uint64_t seed) { return simulate(hostile_settings(seed, true), program); });
}

// Long enough for checkpoints and restores.
future<Word> late_end() {
  future<Word> size = spawn<size_of>(receive("end"));
  for (Word step = 0; step < 10; ++step) size = spawn<dawdle>(pinned_to(step), size);
  return size;
}

Bytes resonate() { throw user_error("resonance"); }

future<Word> forget_a_failure(const Arguments& /*unused*/) {
  emit("answer", spawn<resonate>(pinned_to(1)));
  return late_end();
}

TEST(Mail, AJobIsNeverDoneWithoutOneOfItsFiles) {
  Program program = correspondent<forget_a_failure>();
  program.result = "none";
  program.error = "the emitted file 'answer' could not be made: resonance";
  run_with_and_without_faults(program);
}

future<Word> measure(const future<Bytes>& message) { return spawn<size_of>(pinned_to(2), message); }

task<Word> listen(future<Bytes> message) {
  try {
    co_await message;
  } catch (const error&) {
    violation("a task saw that its message was dropped");
  }
  violation("G9: a task read a message that was never sent");
  co_return 0;
}

future<Bytes> forwarded() {
  future<Bytes> message = receive("never");
  spawn<dawdle>(Word{0});
  return message;
}

task<Word> lose_interest(Arguments /*unused*/) {
  const hints trial{.place = on_machine(1), .droppable = true};
  const std::array losers{spawn<measure>(trial, receive("never")), spawn<listen>(trial, receive("never"))};
  co_return co_await late_end();
}

future<Word> drop_a_forward(const Arguments& /*unused*/) {
  spawn<forwarded>(pinned_to(1));
  (void)memo().spawn<forwarded>();
  return late_end();
}

TEST(Mail, DroppedWorkThatWaitsForAMessageDoesNotHoldItsJob) {
  run_with_and_without_faults(correspondent<lose_interest>());
}

TEST(Mail, NorDoesADroppedMessageBehindAForward) {
  run_with_and_without_faults(correspondent<drop_a_forward>());
}

Bytes pass_on(const Bytes& message) { return message; }
void answer(const Bytes& message) { emit("answer", message); }

report end_early(const Arguments& arguments) {
  spawn<forwarded>(pinned_to(1));
  if (!arguments.empty()) spawn<answer>(pinned_to(2), receive("late"));
  emit("question", std::string());
  const hints mute{.place = on_machine(2), .droppable = true};
  return {"3",
          {{.name = "file", .pieces = {spawn<pass_on>(mute, receive(arguments.empty() ? "late" : "end"))}}}};
}

TEST(Mail, AMessageThatAPieceOrAFileNeedsIsAwaitedAfterTheResult) {
  Program program = correspondent<end_early>();
  program.emitted = {{"question", ""}};
  program.client = [](const Files& emitted) {
    return emitted.empty() ? Files{{"end", "end"}} : Files{{"end", "end"}, {"late", "end"}};
  };
  run_with_and_without_faults(program);
  program.arguments = {"answer"};
  program.emitted["answer"] = "end";
  run_with_and_without_faults(program);
}

}  // namespace stray_mail
}  // namespace

}  // namespace troth::sim
