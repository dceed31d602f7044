// Jobs whose bytes are many or shared: values that fill the budget, one buffer with many holders, and an
// input that is read in parts and returned in pieces.
#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "jobs.hpp"

namespace chaos {
namespace {

using troth::future;
using troth::spawn;
using troth::task;
using Payload = troth::buffer<Word>;
using Bytes = troth::buffer<char>;

constexpr Word mebibyte_words = Word{1} << 17U;

troth::hints on(Word machine) { return {.place = troth::on_machine(static_cast<std::uint32_t>(machine))}; }

Payload renew(const Payload& old, Word round, Word milliseconds) {
  nap(milliseconds);
  return make_payload(mix(read_payload(old), round), old.size());
}

struct Holder {
  Word tag;
  Payload table;
};

Holder hold(Word tag, Payload table, Word milliseconds) {
  nap(milliseconds);
  return {mix(tag, read_payload(table)), std::move(table)};
}

Word release(const Holder& holder, const Payload& lasting) {
  return mix(mix(holder.tag, read_payload(holder.table)), read_payload(lasting));
}

// Refills one buffer between sends, so each reader must get the buffer as it was then.
future<Word> reuse_scratch(Word state) {
  Payload scratch(1024);
  Word* out = scratch.mutable_data();
  std::vector<future<Word>> seen;
  for (Word turn = 0; turn < 4; ++turn) {
    std::iota(out, out + scratch.size(), state + turn / 2);
    seen.push_back(spawn<read_payload>(somewhere(state + turn), scratch));
  }
  return spawn<fold>(state, seen);
}

// An update that is made twice, lost, or seen by an earlier reader changes the result.
Payload add_in_place(Payload block, Word step) {
  block = troth::writable(std::move(block));
  Word* out = block.mutable_data();
  for (Word i = 0; i < block.size(); ++i) out[i] += step;
  return block;
}

Word read_late(const Payload& block, Word milliseconds) {
  nap(milliseconds);
  return read_payload(block);
}

Word entry(Word index, const std::vector<Word>& table) { return table[index]; }

Word add(Word left, Word right) { return left + right; }

// Scenarios find these bytes in the program's file, and damage them.
const volatile char constant[] = "a constant of the chaos job";  // NOLINT(*-avoid-c-arrays)

Word sum_part(const Bytes& part, Word milliseconds) {
  nap(milliseconds);
  Word sum = 0;
  for (const char byte : part) sum += static_cast<unsigned char>(byte);
  for (const char byte : constant) sum += static_cast<unsigned char>(byte);
  return sum;
}

}  // namespace

task<troth::report> hoard(Shape shape) {
  std::vector<future<Payload>> values;
  for (Word index = 0; index < shape.width; ++index)
    values.push_back(spawn<make_payload>(on(index), mix(shape.seed, index), mebibyte_words));
  for (Word round = 0; round < shape.rounds; ++round) {
    const Word index = round % shape.width;
    values[index] = spawn<renew>(on(index), values[index], round, shape.nap_ms);
    co_await spawn<read_payload>(on(index), values[index]);
  }
  std::vector<future<Word>> firsts;
  for (Word index = 0; index < shape.width; ++index)
    firsts.push_back(spawn<read_payload>(on(index), values[index]));
  co_return troth::report{std::to_string(co_await spawn<fold>(shape.seed, firsts)), {}};
}

task<troth::report> sharers(Shape shape) {
  const Payload lasting = co_await spawn<make_payload>(somewhere(shape.seed), shape.seed, 3 * mebibyte_words);
  Word state = shape.seed;
  for (Word round = 0; round < shape.rounds; ++round) {
    const Word words = 1 + (state >> 8U) % (state % 8 == 0 ? 2 * mebibyte_words : 16384);
    const Payload table = co_await spawn<make_payload>(somewhere(state), state, words);
    std::vector<future<Word>> seen{spawn<reuse_scratch>(somewhere(state >> 16U), state)};
    for (Word tag = 0; tag < shape.width; ++tag) {
      const Word choice = mix(state, tag);
      const future<Holder> holder = spawn<hold>(somewhere(choice), tag, table, shape.nap_ms);
      seen.push_back(spawn<release>(somewhere(choice >> 16U), holder, lasting));
    }
    state = co_await spawn<fold>(state, seen);
  }
  co_return troth::report{std::to_string(state), {}};
}

task<troth::report> in_place(Shape shape) {
  std::vector<future<Payload>> blocks;
  for (Word index = 0; index < shape.width; ++index)
    blocks.push_back(spawn<make_payload>(on(index), index, 1 + mix(shape.seed, index) % 16384));
  Word state = shape.seed;
  for (Word round = 0; round < shape.rounds; ++round) {
    std::vector<future<Word>> seen;
    for (Word turn = 0; turn < 8 * shape.width; ++turn) {
      const Word choice = mix(state, turn);
      const Word index = turn % shape.width;
      const troth::hints where = choice % 16 == 0 ? somewhere(choice >> 8U) : on(index);
      if (choice % 8 == 1)
        seen.push_back(spawn<read_late>(somewhere(choice >> 8U), blocks[index], shape.nap_ms));
      blocks[index] = spawn<add_in_place>(where, std::move(blocks[index]), choice);
    }
    std::vector<Word> table(256);
    std::iota(table.begin(), table.end(), state);
    seen.push_back(troth::parallel_reduce<entry, add>({0, 256, 32}, troth::ready(std::move(table))));
    state = co_await spawn<fold>(state, seen);
  }
  co_return troth::report{std::to_string(state), {}};
}

task<troth::report> scan(Shape shape, std::string input) {
  const Word size = troth::input_size(input);
  const Word step = (size + shape.rounds - 1) / shape.rounds;
  troth::file copy{"payload", {}};
  Word state = shape.seed;
  for (Word offset = 0; offset < size; offset += step) {
    const future<Bytes> part = troth::input(input, offset, std::min(step, size - offset), somewhere(state));
    copy.pieces.push_back(part);
    state = mix(state, co_await spawn<sum_part>(somewhere(state >> 16U), part, shape.nap_ms));
  }
  co_return troth::report{std::to_string(state), {copy}};
}

}  // namespace chaos
