// Jobs with very much to save or restore. Each waits at its fullest until RELEASE_FILE exists.
// Usage: crowds CASE RELEASE_FILE COUNT
#include <algorithm>
#include <filesystem>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

using namespace std::chrono_literals;
using troth::future;
using troth::spawn;
using troth::task;
using Block = troth::buffer<long>;
using List = std::vector<future<long>>;

constexpr std::size_t kibibyte = 1024 / sizeof(long);
constexpr std::size_t mebibyte = 1024 * kibibyte;
const troth::hints here{.pinned = true};
const troth::hints last{.priority = 1, .pinned = true};

troth::hints on(long machine) { return {.place = troth::on_machine(machine), .pinned = true}; }

bool is_there(const std::string& path) {
  std::this_thread::sleep_for(20ms);
  return std::filesystem::exists(path);
}

future<long> gate(const std::string& path) {
  return is_there(path) ? troth::ready(0L) : spawn<gate>(last, path);
}

long add(const std::vector<long>& terms) { return std::accumulate(terms.begin(), terms.end(), 0L); }
long plus(long left, long right) { return left + right; }

Block filled(std::size_t words, long word) {
  Block block(words);
  std::fill_n(block.mutable_data(), words, word);
  return block;
}

struct Job {
  std::string release_file;
  future<long> open;
  long count;

  // The test waits for this, and then for a checkpoint.
  void announce() const { std::filesystem::create_directory(release_file + ".full"); }
};

task<long> read_and_drop(Block row, Block table, std::size_t words, troth::promise<long> arrived,
                         future<long> open) {
  long sum = row[0] * table[0];
  for (int step = 0; step < 12; ++step) sum += (co_await spawn<filled>(words, 1L))[0];
  arrived.set_value(0);
  co_return sum + co_await open;
}

// Only one of the values is ever alive. The table is shared.
template <std::size_t Words, std::size_t TableWords>
task<long> histories(Job job) {
  const Block table = filled(TableWords, 1);
  List all;
  for (long i = 0; i < job.count; ++i) {
    troth::promise<long> arrived;
    const future<long> arrival = arrived.get_future();
    all.push_back(spawn<read_and_drop>(filled(kibibyte, 1), table, Words, std::move(arrived), job.open));
    co_await arrival;
  }
  job.announce();
  co_return co_await spawn<add>(all);
}

task<long> long_history(Job job) {
  long sum = 0;
  for (long i = 0; i < job.count; ++i) sum += (co_await spawn<filled>(mebibyte, 1L))[0];
  job.announce();
  co_return sum + co_await job.open;
}

long fill_the_budget(long /*gate*/) { return filled(troth::memory_bytes() / sizeof(long) / 8 * 7, 1)[0]; }

task<long> history_then_block(Job job) {
  job.open = spawn<fill_the_budget>(job.open);
  co_return co_await long_history(job);
}

List ones(long count) {
  List made;
  for (long i = 0; i < count; ++i) made.push_back(troth::ready(1L));
  return made;
}

future<long> add_list(const List& terms) { return spawn<add>(terms); }

// In thousands.
task<long> small_values(Job job) {
  std::vector<future<List>> lists;
  for (long i = 0; i < job.count; ++i) {
    lists.push_back(spawn<ones>(1000L));
    co_await future<List>(lists.back());
  }
  job.announce();
  long sum = co_await job.open;
  for (future<List>& list : lists) sum += co_await spawn<add_list>(std::move(list));
  co_return sum;
}

task<long> small_tasks(Job job) {
  future<long> sum = job.open;
  for (long i = 0; i < job.count; ++i) sum = spawn<plus>(sum, 1L);
  job.announce();
  co_return co_await sum;
}

future<long> own_count(const Job& job) { return spawn<plus>(job.open, job.count); }

future<List> pass_on(future<List> list) { return list; }
future<long> first_of(const List& list) { return list.front(); }
long after(const List& /*list*/) { return 0; }

task<long> forwarded(Job job) {
  const future<List> only = spawn<ones>(10'000L);
  std::vector<future<List>> same;
  for (long i = 0; i < job.count; ++i) {
    same.push_back(spawn<pass_on>(only));
    co_await spawn<after>(same.back());
  }
  job.announce();
  long sum = co_await job.open;
  for (const future<List>& list : same) sum += co_await spawn<first_of>(list);
  co_return sum;
}

template <std::size_t PartWords>
task<long> use_a_temporary(troth::promise<long> done, future<long> open) {
  long sum = 0;
  {
    std::vector<Block> work;
    while (work.size() * PartWords < 40 * mebibyte) work.push_back(filled(PartWords, 1));
    std::this_thread::sleep_for(300ms);
    sum = work.back()[0];
  }
  done.set_value(0);
  co_return sum + co_await open;
}

// One at a time, beside other live data.
template <auto Use, std::size_t OtherWords>
task<long> in_turn(Job job) {
  std::vector<future<Block>> other;
  for (std::size_t words = 0; words < OtherWords; words += 64 * kibibyte)
    other.push_back(spawn<filled>(64 * kibibyte, 1L));
  List all;
  for (long i = 0; i < job.count; ++i) {
    troth::promise<long> done;
    const future<long> turn = done.get_future();
    all.push_back(spawn<Use>(std::move(done), job.open));
    co_await turn;
  }
  job.announce();
  co_return co_await spawn<add>(all);
}

Block fill_under_a_lock() {
  static std::mutex library;
  const std::lock_guard hold(library);
  Block block = filled(mebibyte, 1);
  std::this_thread::sleep_for(10ms);
  return block;
}

task<long> use_a_lock(troth::promise<long> done, future<long> open) {
  long one = 1;
  for (int i = 0; i < 4; ++i) {
    one *= fill_under_a_lock()[0];
    std::this_thread::sleep_for(2ms);
  }
  done.set_value(0);
  co_return one + co_await open;
}

task<long> update(Block state, Job job) {
  state = troth::writable(std::move(state));
  ++state.mutable_data()[0];
  job.announce();
  co_return co_await job.open + state[0];
}

task<long> update_an_input(Job job) {
  const future<long> updated = spawn<update>(spawn<filled>(job.count * mebibyte, 1L), job);
  co_return co_await updated;
}

task<long> update_an_awaited_value(Job job) {
  Block state = co_await spawn<filled>(job.count * mebibyte, 1L);
  co_return co_await update(std::move(state), job);
}

using Table = std::vector<Block>;

Table table_of(long mebibytes, std::size_t part_words) {
  Table table;
  while (table.size() * part_words < mebibytes * mebibyte) table.push_back(filled(part_words, 1));
  return table;
}

long look_up(const Table& table) { return table.back()[0]; }

long look_up_later(const Table& table, long /*gate*/) { return look_up(table); }

task<long> pass_on_small_rows(Job job) {
  const future<Table> table = troth::ready(table_of(job.count, 2 * kibibyte));
  job.announce();
  co_return co_await job.open + co_await spawn<look_up>(table);
}

// It fills a table, passes it on, and keeps it too.
template <bool AsArgument, std::size_t PartWords>
task<long> keep_own_table(Job job) {
  const Table table = table_of(job.count, PartWords);
  const future<Table> value = troth::ready(AsArgument ? Table{filled(1, 1)} : table);
  const future<long> later = spawn<look_up_later>(AsArgument ? table : Table{filled(1, 1)}, job.open);
  job.announce();
  co_return co_await later + co_await spawn<look_up>(value) + look_up(table);
}

task<long> keep_table(Table table, future<Table> same, troth::promise<long> arrived, future<long> open) {
  const long before = co_await spawn<look_up>(here, same);
  arrived.set_value(0);
  co_await open;
  co_return before + co_await spawn<look_up>(here, same) + look_up(table);
}

task<long> lend_own_table(Job job) {
  const Table table = table_of(job.count, 128 * kibibyte);
  troth::promise<long> arrived;
  const future<long> arrival = arrived.get_future();
  const future<long> kept =
      spawn<keep_table>(table, spawn<table_of>(1L, mebibyte), std::move(arrived), job.open);
  co_await arrival;
  job.announce();
  co_return co_await kept + look_up(table);
}

task<long> await_table(future<Table> table, troth::promise<long> arrived, future<long> open) {
  co_return co_await keep_table(co_await table, table, std::move(arrived), open);
}

enum class Way : std::uint8_t { awaited, input, argument };

// On each machine, a coroutine keeps the table and tasks read it. PartWords is 0 for a table of one part.
template <Way How, std::size_t PartWords>
task<long> kept_table(Job job) {
  const future<Table> table =
      spawn<table_of>(on(0), job.count, PartWords != 0 ? PartWords : job.count * mebibyte);
  List all;
  for (long machine = 0; machine < troth::machines(); ++machine) {
    troth::promise<long> arrived;
    const future<long> arrival = arrived.get_future();
    if constexpr (How == Way::awaited) {
      all.push_back(spawn<await_table>(on(machine), table, std::move(arrived), job.open));
    } else if constexpr (How == Way::input) {
      all.push_back(spawn<keep_table>(on(machine), table, table, std::move(arrived), job.open));
    } else {
      all.push_back(spawn<keep_table>(on(machine), co_await table, table, std::move(arrived), job.open));
    }
    co_await arrival;
  }
  job.announce();
  co_return co_await spawn<add>(all);
}

void send_table(troth::promise<Table> duty) {
  Table table;
  for (const std::size_t size : {1200, 100, 100}) table.push_back(filled(size * kibibyte, 1));
  duty.set_value(std::move(table));
}

Block second_part(const Table& table) { return table.at(1); }
Block same_block(const Block& block) { return block; }
long count_parts(const std::vector<Table>& tables, const Table& parts) {
  return std::ssize(tables) + std::ssize(parts);
}

// The two small parts of a table arrive in one block. After the first release, every machine gets the first.
task<long> part_of_a_block(Job job) {
  std::vector<future<Table>> tables;
  for (long machine = 0; machine < job.count; ++machine) {
    troth::promise<Table> duty({.place = troth::on_machine(machine)});
    tables.push_back(duty.get_future());
    co_await spawn<send_table>(on(machine + 1), std::move(duty));
  }
  job.announce();
  while (!co_await spawn<is_there>(here, job.release_file + ".first")) {
  }
  std::vector<future<Block>> parts;
  for (long machine = 0; machine < job.count; ++machine) {
    const future<Block> part = spawn<second_part>(on(machine), tables[machine]);
    for (long step = 1; step < job.count; ++step)
      parts.push_back(spawn<same_block>(on(machine + step), part));
  }
  co_await spawn<look_up>(parts);
  std::filesystem::create_directory(job.release_file + ".sent");
  co_await job.open;
  co_return co_await spawn<count_parts>(tables, parts);
}

task<long> update_later(Job job) {
  Block state = co_await spawn<filled>(here, job.count * mebibyte, 1L);
  job.announce();
  co_await job.open;
  co_return co_await update(std::move(state), job);
}

task<void> set_all(std::vector<troth::promise<long>> duties, Job job) {
  job.announce();
  const long one = co_await job.open + 1;
  for (troth::promise<long>& duty : duties) duty.set_value(one);
}

task<long> handed_on(Job job) {
  std::vector<troth::promise<long>> duties(job.count);
  List terms;
  for (troth::promise<long>& duty : duties) terms.push_back(duty.get_future());
  spawn<set_all>(std::move(duties), job);
  co_return co_await spawn<add>(terms);
}

// In MiB. The input is gone before the first part is made.
task<long> parts_after_an_input(Job job) {
  const long one = (co_await spawn<filled>(job.count * mebibyte, 1L))[0];
  std::vector<future<Block>> parts;
  for (long i = 0; i < job.count * 128; ++i) parts.push_back(troth::ready(filled(8 * kibibyte, one)));
  job.announce();
  co_return co_await job.open + (co_await parts.back())[0];
}

task<long> hold_a_block(troth::promise<long> arrived, future<long> open) {
  const Block block = filled(mebibyte, 1);
  arrived.set_value(0);
  co_await open;
  co_return block[0];
}

task<long> await_330_mebibytes(troth::promise<long> arrived, future<long> open) {
  for (int i = 0; i < 330; ++i) co_await spawn<filled>(here, mebibyte, 1L);
  arrived.set_value(0);
  co_return co_await open;
}

long use(const Block& block, long /*gate*/) { return block[0]; }

future<long> wait_with_a_block(troth::promise<long> arrived, future<long> open) {
  arrived.set_value(0);
  return spawn<use>(filled(mebibyte, 1), open);
}

template <auto Hold>
task<long> blocks(Job job) {
  List all;
  List arrivals;
  for (long i = 0; i < job.count; ++i) {
    troth::promise<long> arrived;
    arrivals.push_back(arrived.get_future());
    all.push_back(spawn<Hold>(on(i % troth::machines()), std::move(arrived), job.open));
  }
  co_await spawn<add>(arrivals);
  job.announce();
  co_return co_await spawn<add>(all);
}

long add_firsts(const std::vector<Block>& blocks, long sum) {
  for (const Block& block : blocks) sum += block[0];
  return sum;
}

// Every part of the table of cells has values with each of the blocks, which are 64 MiB together.
future<long> few_blocks_in_many_values(const Job& job) {
  std::vector<Block> blocks;
  for (long word = 0; word < 1024; ++word) blocks.push_back(filled(64 * kibibyte, word % 2));
  std::vector<future<Block>> values;
  for (long made = 0; made < job.count; ++made) values.push_back(troth::ready(blocks[made % blocks.size()]));
  job.announce();
  return spawn<add_firsts>(values, job.open);
}

template <auto Case>
future<long> start(const Job& job) {
  return spawn<Case>(here, job);
}

Job job_of(const std::vector<std::string>& arguments) {
  return {arguments.at(1), spawn<gate>(last, arguments.at(1)), std::stol(arguments.at(2))};
}

future<long> root(const std::vector<std::string>& arguments) {
  const std::map<std::string, future<long> (*)(const Job&)> cases{
      {"short_histories", start<histories<4 * kibibyte, 1>>},
      {"shared_table", start<histories<kibibyte / 2, 128 * kibibyte>>},
      {"long_history", start<long_history>},
      {"history_then_block", start<history_then_block>},
      {"small_values", start<small_values>},
      {"few_blocks", start<few_blocks_in_many_values>},
      {"small_tasks", start<small_tasks>},
      {"own_count", start<own_count>},
      {"forwarded", start<forwarded>},
      {"temporaries", start<in_turn<use_a_temporary<mebibyte>, 0>>},
      {"small_temporaries", start<in_turn<use_a_temporary<2 * kibibyte>, 0>>},
      {"locks", start<in_turn<use_a_lock, 16 * mebibyte>>},
      {"updated_input", start<update_an_input>},
      {"updated_value", start<update_an_awaited_value>},
      {"updated_later", start<update_later>},
      {"awaited_table", start<kept_table<Way::awaited, 0>>},
      {"passed_table", start<kept_table<Way::argument, 0>>},
      {"awaited_tiles", start<kept_table<Way::awaited, 32 * kibibyte>>},
      {"input_tiles", start<kept_table<Way::input, 128 * kibibyte>>},
      {"small_rows", start<pass_on_small_rows>},
      {"part_of_a_block", start<part_of_a_block>},
      {"own_value", start<keep_own_table<false, 23 * mebibyte>>},
      {"own_argument", start<keep_own_table<true, 32 * kibibyte>>},
      {"own_rows", start<keep_own_table<true, 2 * kibibyte>>},
      {"lent_table", start<lend_own_table>},
      {"handed_on", start<handed_on>},
      {"parts", start<parts_after_an_input>},
      {"long_histories", start<blocks<await_330_mebibytes>>},
      {"held_blocks", start<blocks<hold_a_block>>},
      {"passed_blocks", start<blocks<wait_with_a_block>>}};
  return cases.at(arguments.at(0))(job_of(arguments));
}

// The file has half as many mebibytes again as the history.
task<troth::report> history_and_file(std::vector<std::string> arguments) {
  const long count = co_await start<long_history>(job_of(arguments));
  troth::buffer<char> piece(std::size_t{1} << 20);
  std::fill_n(piece.mutable_data(), piece.size(), 'x');
  troth::file file{.name = "large", .bytes = {}};
  file.pieces.assign(count * 3 / 2, troth::ready(piece));
  co_return troth::report{.text = "large", .files = {std::move(file)}};
}

}  // namespace

int main(int argc, char** argv) {
  const bool has_file = argc > 1 && std::string_view(argv[1]) == "history_and_file";
  return has_file ? troth::run<history_and_file>(argc, argv) : troth::run<root>(argc, argv);
}
