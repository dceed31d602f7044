// Asks every domain a question and adds up the answers, over a tree whose root is domain 0.
#pragma once

#include <bit>

#include "launch/spending.hpp"
#include "runtime/job/opened_libraries.hpp"
#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

// One wave of each kind may be under way at a time.
enum class Inquiry : std::uint8_t {
  // The end of a job: job/conductor.hpp.
  idle,
  finishing,
  work,
  cancel,
  totals,
  tables,
  deadlock,
  give_up,
  busy,
  // Errors that no task read: job/unread_errors.hpp.
  catches,
  errors,
  // The pieces of a result: job/result_writer.hpp.
  sizes,
  pieces,
  segments,
  // Who has handles to the results of withheld tasks: job/sole_holder.hpp.
  holders,
  // A stall for memory: job/stall_breaker.hpp.
  demand,
  offer,
  force,
  evict,
  // A checkpoint: checkpoint/checkpointer.hpp.
  arm,
  drain,
  save,
  // A restore: checkpoint/restorer.hpp.
  spaces,
  claim,
  claimed,
  settle,
  begin,
  // The machines' speeds and delays: job/machine_survey.hpp.
  machines,
  // Whether values may go to the driver, and more calls come: node/driver_desk.hpp.
  driver,
  count,
};

using Words = std::vector<std::uint64_t>;

template <class Row>
void add_row(Words& words, const Row& row) {
  std::ranges::copy(std::bit_cast<std::array<std::uint64_t, sizeof row / sizeof(std::uint64_t)>>(row),
                    std::back_inserter(words));
}

template <class Row>
std::vector<Row> rows_in(const Words& words) {
  std::vector<Row> rows;
  for (ByteReader in(std::as_bytes(std::span(words))); !in.rest().empty();) rows.push_back(in.get<Row>());
  return rows;
}

struct Answer {
  std::array<std::uint64_t, 8> sums{};
  Words items;        // joined
  std::string lines;  // joined, up to a limit
  Words columns;      // added, each to its like
  OpenedLibraries libraries{};
  launch::Moments moments{};  // only for `totals`
};

class Waves {
 public:
  struct Handler {
    // Runs as the question passes down. It may be empty.
    std::function<void(const Words&)> begin;
    // Polled once the subtree has answered, until it gives an answer. It may be empty.
    std::function<std::optional<Answer>()> answer;
  };

  Waves(const Domain& domain, Messenger& messenger);

  void on(Inquiry inquiry, Handler handler) { lane(inquiry).handler = std::move(handler); }
  // For domain 0.
  void ask(Inquiry inquiry, const Words& question, std::function<void(const Answer&)> done);
  void on_message(Message& message);
  // Returns true if a wave moved on.
  bool tend();
  // Whether a wave has become due here since tend() last looked.
  [[nodiscard]] bool has_news() const { return (due_ & ~polled_) != 0; }

 private:
  struct Lane {
    Handler handler;
    std::function<void(const Answer&)> done;
    Answer gathered;
    std::uint32_t awaited = 0;
  };

  Lane& lane(Inquiry inquiry) { return lanes_.at(static_cast<std::size_t>(inquiry)); }
  void pass_down(Inquiry inquiry, const Words& question);

  const Domain& domain_;
  Messenger& messenger_;
  std::array<Lane, static_cast<std::size_t>(Inquiry::count)> lanes_;
  std::uint32_t due_ = 0;  // a bit for each lane that waits only for this domain's own answer
  std::uint32_t polled_ = 0;
};

}  // namespace troth::runtime
