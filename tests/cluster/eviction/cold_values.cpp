// Makes values of many sizes, waits for a file, and then checks every word of each on two machines.
// Usage: cold_values MEBIBYTES FILE [groups|twice]. The result is the number of MiB that were right, twice
// over. With `groups`, each of two groups does all that. With `twice`, as much again is made after FILE, and
// all is checked after FILE.2.
#include <filesystem>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Word = std::uint64_t;
using Value = troth::buffer<Word>;

// Each nine make two MiB. One of them is pulled, and the others are pushed.
Word words_in(Word index) { return (index % 9 == 8 ? 1028 : 4 << index % 9) * Word{1024} / sizeof(Word); }
Word word_at(Word index, Word position) { return (index << 32 | position) * 0x9e3779b97f4a7c15; }

Value make(Word index) {
  Value value(words_in(index));
  Word* const words = value.mutable_data();
  for (Word position = 0; position < value.size(); ++position) words[position] = word_at(index, position);
  return value;
}

Word right_words(Word index, const Value& value) {
  Word count = 0;
  for (Word position = 0; position < value.size(); ++position)
    count += value[position] == word_at(index, position) ? 1 : 0;
  return count;
}

Word mebibytes_in(const std::vector<Word>& counts) {
  Word sum = 0;
  for (const Word count : counts) sum += count;
  return sum * sizeof(Word) >> 20;
}

future<Word> check_all(const std::vector<future<Value>>& values, Word passes) {
  std::vector<future<Word>> counts;
  for (Word pass = 0; pass < passes; ++pass) {
    for (Word index = 0; index < values.size(); ++index)
      counts.push_back(spawn<right_words>({.place = troth::on_machine(index + pass)}, index, values[index]));
  }
  return spawn<mebibytes_in>(counts);
}

future<Word> await_file(Word after, const std::string& file, const std::vector<future<Value>>& values) {
  if (std::filesystem::exists(file)) return check_all(values, 2);
  std::filesystem::create_directory(file + ".made");
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return spawn<await_file>(after, file, values);
}

std::vector<future<Value>> make_all(const std::string& mebibytes) {
  std::vector<future<Value>> values;
  for (Word index = 0; index < std::stoul(mebibytes) / 2 * 9; ++index)
    values.push_back(spawn<make>({.place = troth::on_machine(index)}, index));
  return values;
}

future<Word> hoard(const std::vector<std::string>& arguments) {
  const std::vector<future<Value>> values = make_all(arguments.at(0));
  return spawn<await_file>(check_all(values, 1), arguments.at(1), values);
}

Word add(Word left, Word right) { return left + right; }

future<Word> hoard_beside(Word /*after*/, const std::vector<future<Value>>& values,
                          std::vector<std::string> arguments) {
  arguments.at(1) += ".2";
  const future<Word> more = hoard(arguments);
  return spawn<add>(more, spawn<await_file>(more, arguments[1], values));
}

future<Word> root(const std::vector<std::string>& arguments) {
  if (arguments.size() < 3) return hoard(arguments);
  if (arguments[2] == "twice") {
    const std::vector<future<Value>> values = make_all(arguments[0]);
    return spawn<hoard_beside>(spawn<await_file>(check_all(values, 1), arguments[1], values), values,
                               arguments);
  }
  const future<Word> first = spawn<hoard>({.team = troth::part(0, 2), .group = true}, arguments);
  return spawn<add>(first, spawn<hoard>({.team = troth::part(1, 2), .group = true}, arguments));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
