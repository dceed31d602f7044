// Carries out a script (see ../script.py), as a driver or as a job's root. Only groups have hints.
//
//   interpreter TAG < SCRIPT        prints each answer as it comes
//   interpreter TAG SCRIPT          has the answers as its result
#include <array>
#include <iostream>
#include <map>
#include <sstream>
#include <troth/driver.hpp>
#include <troth/troth.hpp>

#include "values.h"

namespace {

using troth::future;
using troth::spawn;
using Line = std::array<int64_t, LINE_SIZE>;
using Row = troth::buffer<int64_t>;

int64_t head(const Row& row) { return record_head(row.data(), static_cast<int64_t>(row.size())); }

Row make_row(int64_t first, int64_t words) {
  Row row(static_cast<std::size_t>(words));
  record_fill(row.mutable_data(), words, first);
  return row;
}

// The line of a smaller task, whose time has a heavy tail.
Line part_of(const Line& line, int64_t index) {
  const int64_t salt = record_blend(line[SALT], index);
  return {salt, line[COUNT], line[WORDS], line[MILLISECONDS] * (salt % 64 == 0 ? 20 : 1)};
}

Row origin() { return make_row(0, 2); }

Row step(Line line, const Row& left, const Row& right) {
  record_toil(line.data());
  return make_row(record_blend(record_blend(line[SALT], head(left)), head(right)), line[WORDS]);
}

Row gather(Line line, const std::vector<Row>& rows) {
  int64_t sum = line[SALT];
  for (const Row& row : rows) sum = record_blend(sum, head(row));
  return make_row(sum, 2);
}

Row read_clock(Line line, const Row&, const Row&) { return make_row(record_clock(), line[WORDS]); }

Row fail(Line, const Row&, const Row&) { throw std::runtime_error("as the script asks"); }

future<Row> tree(Line line, const future<Row>& left, const future<Row>& right) {
  record_toil(line.data());
  std::array<Line, 3> lines{};
  for (int which = 0; which < 3; ++which) record_branch(line.data(), which, lines.at(which).data());
  if (line[COUNT] < 2) return spawn<step>(lines[0], left, right);
  return spawn<step>(lines[0], spawn<tree>(lines[1], left, right), spawn<tree>(lines[2], right, left));
}

// Spawns eight rounds at a time, once the first cell of the round before them is made.
future<Row> sweep(Line line, int64_t round, std::vector<future<Row>> cells, const future<Row>& table,
                  const Row&) {
  const auto width = static_cast<int64_t>(cells.size());
  for (const int64_t until = std::min(round + 8, line[COUNT]); round < until; ++round) {
    const std::vector<future<Row>> old = cells;
    for (int64_t index = 0; index < width; ++index) {
      const Line own = part_of(line, round * width + index);
      const int64_t other = round % 5 == 4 ? own[SALT] % width : (index + 1) % width;
      cells[index] = spawn<step>(own, old[index], own[SALT] % 7 == 0 ? table : old[other]);
    }
  }
  return round == line[COUNT] ? spawn<gather>(line, cells)
                              : spawn<sweep>(line, round, cells, table, cells[0]);
}

future<Row> mesh(Line line, const future<Row>& table, const future<Row>& first) {
  return spawn<sweep>(line, 0, std::vector(2 + line[SALT] % 39, first), table, first);
}

future<Row> groups(Line line, const Row& left, const Row& right) {
  const future<Row> table = troth::ready(make_row(head(left), 300));
  const future<Row> first = troth::ready(make_row(head(right), 2));
  const auto count = static_cast<int>(2 + line[SALT] % 4);
  std::vector<future<Row>> results;
  for (int index = 0; index < count; ++index) {
    const Line own{record_blend(line[SALT], index), line[COUNT], line[WORDS], line[MILLISECONDS]};
    results.push_back(spawn<mesh>({.team = troth::part(index, count), .group = true}, own, table, first));
  }
  return spawn<gather>(line, results);
}

// Every block lives until the last has been made, and the line's time has passed.
future<Row> hoard(Line line, const future<Row>& left, const future<Row>& right) {
  const auto own = [&](int64_t index, int64_t words) {
    return Line{record_blend(line[SALT], index), 0, words, 0};
  };
  std::vector<future<Row>> blocks;
  std::vector<future<Row>> heads;
  for (int64_t index = 0; index < line[COUNT]; ++index) {
    blocks.push_back(spawn<step>(own(3 * index, line[WORDS]), left, right));
    heads.push_back(spawn<step>(own(3 * index + 1, 2), blocks.back(), blocks.back()));
  }
  const future<Row> all = spawn<gather>(line, heads);
  const future<Row> gate = spawn<step>(Line{line[SALT], 0, 2, line[MILLISECONDS]}, all, all);
  for (int64_t index = 0; index < line[COUNT]; ++index)
    heads[index] = spawn<step>(own(3 * index + 2, 2), std::move(blocks[index]), gate);
  return spawn<gather>(line, heads);
}

void set_step(Line line, troth::promise<Row> promise, const Row& row) {
  promise.set_value(step(line, row, row));
}

// The reader of each promise exists before its setter.
troth::task<Row> saga(Line line, Row state, Row other) {
  for (int64_t turn = 0; turn < line[COUNT]; ++turn) {
    troth::promise<Row> promise;
    const future<Row> reader = spawn<step>(part_of(line, 2 * turn), promise.get_future(), other);
    spawn<set_step>(part_of(line, 2 * turn + 1), std::move(promise), state);
    state = co_await reader;
  }
  co_return state;
}

future<Row> receive(Line line, const Row&, const Row&) {
  return troth::receive<int64_t>("m" + std::to_string(line[SALT]));
}

future<Row> emit(Line line, const Row& left, const Row& right) {
  future<Row> row = spawn<step>(line, left, right);
  troth::emit("e" + std::to_string(line[SALT]), row);
  return row;
}

struct Order {
  std::string verb;
  int64_t id = 0;
  Line line{};
  int64_t left = 0;
  int64_t right = 0;

  bool read(std::istream& from) {
    return static_cast<bool>(from >> verb >> id >> line[SALT] >> line[COUNT] >> line[WORDS] >>
                             line[MILLISECONDS] >> left >> right);
  }

  // Any but `get` and `nap`. `start` is a call or a spawn.
  template <class Value, class Start>
  void carry_out(std::map<int64_t, Value>& values, const Start& start) const {
    if (verb == "drop") return void(values.erase(id));
    Value value = values.at(left);
    const auto as = [&]<auto Task>(const char* name) {
      if (verb == name) value = start.template operator()<Task>(line, value, values.at(right));
    };
    as.template operator()<step>("step");
    as.template operator()<read_clock>("clock");
    as.template operator()<fail>("fail");
    as.template operator()<tree>("tree");
    as.template operator()<mesh>("mesh");
    as.template operator()<groups>("groups");
    as.template operator()<hoard>("hoard");
    as.template operator()<saga>("saga");
    as.template operator()<receive>("receive");
    as.template operator()<emit>("emit");
    for (int64_t link = 0; verb == "chain" && link < line[COUNT]; ++link)
      value = start.template operator()<step>(line, value, values.at(right));
    values[id] = std::move(value);
  }
};

std::string in_one_line(const troth::error& error) {
  std::string text = error.what();
  std::ranges::replace(text, '\n', ' ');
  return " error " + text;
}

troth::task<troth::report> root(std::vector<std::string> arguments) {
  const troth::buffer<char> text = co_await troth::input(arguments.at(1));
  std::istringstream script({text.begin(), text.end()});
  std::map<int64_t, future<Row>> values{{0, spawn<origin>()}};
  std::string answers;
  int64_t sum = 0;  // names the file, so that another result's does not replace it
  for (Order order; order.read(script);) {
    if (order.verb == "get") {
      answers += std::to_string(order.id);
      try {
        const int64_t answer = co_await spawn<head>(values.at(order.id));
        answers += ' ' + std::to_string(answer) + '\n';
        sum = record_blend(sum, answer);
      } catch (const troth::error& error) {
        answers += in_one_line(error) + '\n';
      }
    } else {
      order.carry_out(values, []<auto Task>(const auto&... each) { return spawn<Task>(each...); });
    }
  }
  troth::buffer<char> file(answers.size());
  std::ranges::copy(answers, file.mutable_data());
  troth::report report{answers, {}};
  report.files.push_back({"answers-" + std::to_string(sum), std::move(file)});
  co_return report;
}

void drive(troth::driver& cluster) {
  std::map<int64_t, troth::remote<Row>> values{{0, cluster.call<origin>()}};
  for (Order order; order.read(std::cin);) {
    if (order.verb == "nap") {
      record_nap(order.line[MILLISECONDS]);
    } else if (order.verb == "get") {
      std::string answer;
      try {
        answer = ' ' + std::to_string(head(values.at(order.id).get()));
      } catch (const troth::error& error) {
        answer = in_one_line(error);
      }
      std::cout << order.id << answer << std::endl;
    } else {
      order.carry_out(values,
                      []<auto Task>(const auto&... each) { return troth::driver::call<Task>(each...); });
    }
  }
  cluster.finish();
}

}  // namespace

int main(int argc, char** argv) {
  troth::let_linger<step>();
  if (argc > 2) return troth::run<root>(argc, argv);
  troth::driver cluster(argc, argv);
  try {
    drive(cluster);
  } catch (const troth::error& error) {
    std::cout << 0 << in_one_line(error) << std::endl;
    return 1;
  }
}
