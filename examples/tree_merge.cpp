// Merge sort in which nobody returns a result: each task is handed a promise, and sets it or passes it on.
// Usage: tree_merge WORD...
#include <algorithm>
#include <iterator>
#include <troth/troth.hpp>

using Words = std::vector<std::string>;

void merge_words(const Words& left, const Words& right, troth::promise<Words> out) {
  Words merged;
  std::ranges::merge(left, right, std::back_inserter(merged));
  out.set_value(merged);
}

void sort_words(const Words& words, troth::promise<Words> out) {
  if (words.size() < 2) return out.set_value(words);
  const auto middle = words.begin() + std::ssize(words) / 2;
  troth::promise<Words> left;
  troth::promise<Words> right;
  // The reader is attached before anyone knows which task, on which node, will set its inputs.
  troth::spawn<merge_words>(left.get_future(), right.get_future(), std::move(out));
  troth::spawn<sort_words>(Words(words.begin(), middle), std::move(left));
  troth::spawn<sort_words>(Words(middle, words.end()), std::move(right));
}

troth::future<Words> root(const Words& args) {
  troth::promise<Words> sorted({.label = "sorted words"});
  troth::future<Words> result = sorted.get_future();
  troth::spawn<sort_words>(args, std::move(sorted));
  return result;
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
