// Joins the fragments of a job's result. One task waits for each level of futures, so the fragments of a
// level are fetched together, and no depth of the result deepens a stack.
#include <algorithm>

#include "troth/job.hpp"

namespace troth::detail {
namespace {

// A list that grows as it passes from task to task. Each piece is under half the size of the one before, so
// there are few to pass, and an item is copied a logarithmic number of times.
template <class T>
struct Log {
  std::vector<buffer<T>> pieces;

  void append(std::vector<T> items) {
    while (!pieces.empty() && pieces.back().size() <= 2 * items.size()) {
      items.insert(items.begin(), pieces.back().begin(), pieces.back().end());
      pieces.pop_back();
    }
    buffer<T> piece(items.size());
    std::ranges::copy(items, piece.mutable_data());
    pieces.push_back(std::move(piece));
  }

  [[nodiscard]] std::vector<T> followed_by(const std::vector<T>& last) const {
    std::vector<T> all;
    for (const buffer<T>& piece : pieces) all.insert(all.end(), piece.begin(), piece.end());
    all.insert(all.end(), last.begin(), last.end());
    return all;
  }
};

// A stretch of a fragment's text, up to a gap or to its end.
struct Run {
  std::uint32_t bytes;
  std::uint32_t ends_at_gap;
};

// Requires: the fragments are in breadth-first order, so that gap i is filled by fragment i + 1.
std::string fill_gaps(const std::vector<char>& text, const std::vector<Run>& runs) {
  struct Cursor {
    std::size_t run = 0;
    std::size_t offset = 0;
    std::size_t gaps_before = 0;

    void pass(const Run& passed) {
      ++run;
      offset += passed.bytes;
      gaps_before += passed.ends_at_gap;
    }
  };
  std::vector<Cursor> starts(1);
  Cursor scan;
  for (const Run& run : runs) {
    scan.pass(run);
    if (run.ends_at_gap == 0) starts.push_back(scan);
  }
  std::string whole;
  whole.reserve(text.size());
  for (std::vector<Cursor> open(1); !open.empty();) {
    const Run& run = runs[open.back().run];
    whole.append(text.data() + open.back().offset, run.bytes);
    open.back().pass(run);
    run.ends_at_gap != 0 ? open.push_back(starts[open.back().gaps_before]) : open.pop_back();
  }
  return whole;
}

future<report> join_level(Log<char> earlier_text, Log<Run> earlier_runs, const std::vector<Fragment>& level) {
  std::vector<char> text;
  std::vector<Run> runs;
  std::vector<future<Fragment>> next_level;
  for (const Fragment& fragment : level) {
    text.insert(text.end(), fragment.text.begin(), fragment.text.end());
    std::size_t start = 0;
    for (const std::size_t gap : fragment.gaps)
      runs.push_back({static_cast<std::uint32_t>(gap - std::exchange(start, gap)), 1});
    runs.push_back({static_cast<std::uint32_t>(fragment.text.size() - start), 0});
    next_level.insert(next_level.end(), fragment.fillings.begin(), fragment.fillings.end());
  }
  if (next_level.empty())
    return ready(report{fill_gaps(earlier_text.followed_by(text), earlier_runs.followed_by(runs))});
  earlier_text.append(std::move(text));
  earlier_runs.append(std::move(runs));
  return troth::spawn<join_level>(std::move(earlier_text), std::move(earlier_runs), next_level);
}

}  // namespace

future<report> join_fragments(Fragment first) {
  if (first.gaps.empty()) return ready(report{std::move(first.text)});
  return join_level({}, {}, {std::move(first)});
}

}  // namespace troth::detail
