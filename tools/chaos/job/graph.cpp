// The random job. Cell (round, column) always reads the cell above it, so every value reaches the result.
// Which other cell it reads depends on that value. Every read is logged, by attempts that are rolled back
// too.
#include <unistd.h>

#include <cstring>
#include <stdexcept>
#include <utility>
#include <vector>

#include "jobs.hpp"

namespace chaos {

troth::buffer<Word> make_payload(Word first, Word words) {
  troth::buffer<Word> payload(words);
  Word* out = payload.mutable_data();
  for (Word i = 0; i < words; ++i) out[i] = first + i;
  return payload;
}

Word read_payload(const troth::buffer<Word>& payload) {
  const Word* in = payload.data();
  Word damage = 0;
  for (Word i = 0; i < payload.size(); ++i) damage |= in[i] ^ (in[0] + i);
  return in[0] ^ damage;
}

namespace {

using troth::future;
using troth::spawn;
using troth::task;

struct Cell {
  troth::buffer<Word> payload;
};
using Row = std::vector<future<Cell>>;

struct Spot {
  Shape shape;
  Word round;
  Word column;
};

struct Box {
  Word tag;
  future<Cell> inside;
};

// Most cells are small. One in 64 has up to 512 KiB, so that it crosses the network in pieces.
Cell make_cell(Word value) {
  return {make_payload(value, 1 + (value >> 8U) % (value % 64 == 0 ? 65536 : 64))};
}

// Logs "read ROUND COLUMN VALUE CHECK". The last word tells a whole line from one torn by a crash.
Word read(const Spot& reader, Word column, const Cell& cell) {
  const Word value = read_payload(cell.payload);
  const Word round = reader.round - 1;
  const std::string line = "read " + std::to_string(round) + " " + std::to_string(column) + " " +
                           std::to_string(value) + " " + std::to_string(mix(mix(round, column), value)) +
                           "\n";
  [[maybe_unused]] const auto written =
      write(STDOUT_FILENO, line.data(), line.size());  // the disk may be full
  return value;
}

Word read_above(const Spot& spot, const Cell& above) { return read(spot, spot.column, above); }

Cell combine(Spot spot, Word own, Word column, const Cell& other) {
  nap(spot.shape.nap_ms);
  leave_trail(spot.shape.seed, spot.column, spot.round);
  return make_cell(mix(own, read(spot, column, other)));
}

future<Cell> combine_with_chosen(const Spot& spot, Word own, const Row& row) {
  const Word column = own % row.size();
  return spawn<combine>(somewhere(own >> 16U), spot, own, column, row[column]);
}

Cell with_hot_cell(Spot spot, const Cell& above, const Cell& hot) {
  return combine(spot, read_above(spot, above), 0, hot);
}

future<Cell> by_forwarding(Spot spot, const Cell& above, const Row& row) {
  return combine_with_chosen(spot, read_above(spot, above), row);
}

// Reads `above` again after two suspensions: an awaited value must stay in place.
task<Cell> by_awaiting(Spot spot, Row row) {
  const Cell& above = co_await row[spot.column];
  const future<Cell> child = combine_with_chosen(spot, read_above(spot, above), row);
  const Cell& combined = co_await child;
  co_return make_cell(mix(read_payload(combined.payload), read_above(spot, above)));
}

void pass_on(Spot spot, Word hops, const Cell& above, Row row, troth::promise<Cell> promise) {
  const Word own = read_above(spot, above);
  if (hops == 0) return promise.set_value(make_cell(mix(own, spot.round)));
  const future<Cell> again = row[spot.column];
  spawn<pass_on>(somewhere(mix(own, hops)), spot, hops - 1, again, std::move(row), std::move(promise));
}

Box pack(Spot spot, const Cell& above, const Row& row) {
  const Word own = read_above(spot, above);
  return {own, combine_with_chosen(spot, own, row)};
}

task<Cell> unpack(Box box) {
  const Cell& inside = co_await box.inside;
  co_return make_cell(mix(box.tag, read_payload(inside.payload)));
}

Word refuse(Word own) { throw std::runtime_error("refused " + std::to_string(own) + "."); }

task<Cell> by_catching(Spot spot, Cell above) {
  const Word own = read_above(spot, above);
  const future<Word> refused = spawn<refuse>(somewhere(own), own);
  bool caught = false;
  try {
    co_await refused;
  } catch (const troth::error& error) {
    caught = std::string(error.what()).find("refused " + std::to_string(own) + ".") != std::string::npos;
  }
  co_return make_cell(mix(own, caught ? 1 : 0));
}

// Unplaced tasks, for thieves.
future<Word> fork_tree(Word value, Word depth) {
  if (depth == 0) {
    nap(1);
    return troth::ready<Word>(value);
  }
  return spawn<mix>(spawn<fork_tree>(mix(value, 1), depth - 1), spawn<fork_tree>(mix(value, 2), depth - 1));
}

future<Cell> by_forking(Spot spot, const Cell& above) {
  const Word own = read_above(spot, above);
  return spawn<make_cell>(spawn<fork_tree>({.place = troth::anywhere()}, own, own % 4));
}

Cell from_whole_row(Spot spot, const std::vector<Cell>& row) {
  Word value = spot.column;
  for (Word column = 0; column < row.size(); ++column) value = mix(value, read(spot, column, row[column]));
  return make_cell(value);
}

future<Cell> start_cell(const Spot& spot, const Row& row) {
  const Word choice = mix(mix(spot.shape.seed, spot.round), spot.column);
  const troth::hints where = somewhere(choice >> 8U);
  const future<Cell>& above = row[spot.column];
  switch (choice % 8) {
    case 0:
      return spawn<with_hot_cell>(where, spot, above, row[0]);
    case 1:
      return spawn<by_forwarding>(where, spot, above, row);
    case 2:
      return spawn<by_awaiting>(where, spot, row);
    case 3: {
      troth::promise<Cell> promise;
      future<Cell> cell = promise.get_future();
      spawn<pass_on>(where, spot, (choice >> 32U) % 4, above, row, std::move(promise));
      return cell;
    }
    case 4:
      return spawn<unpack>(somewhere(choice >> 24U), spawn<pack>(where, spot, above, row));
    case 5:
      return spawn<by_catching>(where, spot, above);
    case 6:
      return spawn<by_forking>(where, spot, above);
    default:
      return spawn<from_whole_row>(where, spot, row);
  }
}

Row next_row(const Shape& shape, Word round, const Row& row) {
  Row next;
  for (Word column = 0; column < shape.width; ++column)
    next.push_back(start_cell({shape, round, column}, row));
  return next;
}

// The input is read last, so that a restored attempt still needs it.
task<troth::report> finish(Shape shape, Row row, std::string input) {
  const Spot reader{shape, shape.rounds + 1, 0};
  Word digest = shape.seed;
  for (Word column = 0; column < row.size(); ++column) {
    const Cell& cell = co_await row[column];
    digest = mix(digest, read(reader, column, cell));
  }
  if (!input.empty()) {
    const future<troth::buffer<char>> file = troth::input(input);
    const troth::buffer<char>& bytes = co_await file;
    for (const char byte : bytes) digest = mix(digest, static_cast<unsigned char>(byte));
  }
  const troth::buffer<Word> payload = make_payload(digest, 1 + digest % 32768);
  troth::buffer<char> bytes(payload.size() * sizeof(Word));
  std::memcpy(bytes.mutable_data(), payload.data(), bytes.size());
  troth::report report;
  report.text = std::to_string(digest);
  report.files.push_back({"payload", bytes});
  co_return report;
}

future<Word> linger(const std::string& gate, Word rounds_left) {
  if (access(gate.c_str(), F_OK) != 0) return troth::ready<Word>(0);
  nap(200);
  return rounds_left == 1 ? spawn<linger>(gate, rounds_left) : troth::ready<Word>(0);
}

// Each turn is one coroutine that runs up to `turn` rounds and then hands over, so some histories are long.
task<future<troth::report>> run_rounds(Shape shape, Word done, Row row, std::string input, std::string gate) {
  const Word turn = 1 + mix(shape.seed, done) % (shape.seed % 2 == 0 ? 4 : 256);
  for (Word i = 0; i < turn && done < shape.rounds; ++i) {
    if (!gate.empty() && done >= shape.rounds / 2) co_await spawn<linger>(gate, shape.rounds - done);
    const future<Cell> pace = row[done % row.size()];
    row = next_row(shape, ++done, row);
    co_await pace;
  }
  if (done == shape.rounds) co_return spawn<finish>(shape, row, input);
  co_return spawn<run_rounds>(somewhere(mix(done, shape.seed)), shape, done, row, input, gate);
}

}  // namespace

task<future<troth::report>> graph(Shape shape, std::string input, std::string gate) {
  Row row;
  for (Word column = 0; column < shape.width; ++column)
    row.push_back(spawn<make_cell>(mix(shape.seed, column)));
  co_return spawn<run_rounds>(shape, Word{0}, row, input, gate);
}

}  // namespace chaos
