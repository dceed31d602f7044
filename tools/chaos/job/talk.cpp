#include <string>

#include "jobs.hpp"

namespace chaos {

troth::future<troth::buffer<Word>> listen(Word round) {
  return troth::receive<Word>("say-" + std::to_string(round));
}

troth::future<void> tell(Shape shape, Word round, Word column, Word state) {
  nap(shape.nap_ms);
  const Word first = mix(state, column);
  return troth::emit("told-" + std::to_string(round) + "-" + std::to_string(column),
                     make_payload(first, 1 + first % 32768));
}

namespace {

troth::future<troth::report> hear(Shape shape, Word round, Word state, const troth::buffer<Word>& message) {
  state = mix(state, read_payload(message));
  for (Word column = 0; column < shape.width; ++column) {
    const troth::hints group{.team = troth::part(column, shape.width), .group = true};
    troth::spawn<tell>(shape.seed % 2 == 0 ? group : somewhere(mix(round, column)), shape, round, column,
                       state);
  }
  if (++round == shape.rounds) return troth::ready(troth::report{std::to_string(state), {}});
  return troth::spawn<hear>(somewhere(state), shape, round, state, listen(round));
}

}  // namespace

troth::future<troth::report> talk(Shape shape) {
  return troth::spawn<hear>(shape, Word{0}, shape.seed, listen(0));
}

}  // namespace chaos
