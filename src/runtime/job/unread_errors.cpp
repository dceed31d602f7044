#include "runtime/job/unread_errors.hpp"

#include <sstream>

namespace troth::runtime {
namespace {

using Catches = ErrorLedger::Catches;

constexpr std::size_t most_shown = 3;
constexpr std::size_t catches_worth_a_round = 1024;

enum Sum : std::size_t { settled, uncaught, untracked_throws };

std::vector<Catches> catches_in(const Words& words) {
  std::vector<Catches> all;
  for (std::size_t i = 0; i < words.size(); i += 2)
    all.push_back({words[i], static_cast<std::int64_t>(words.at(i + 1))});
  return all;
}

std::int64_t sum_of(const Answer& answer, Sum sum) { return static_cast<std::int64_t>(answer.sums.at(sum)); }

}  // namespace

ErrorRounds::ErrorRounds(ThreadContext& context, Messenger& messenger, Waves& waves)
    : context_(context), ledger_(context.domain().errors), messenger_(messenger), waves_(waves) {
  waves_.on(Inquiry::catches, {.answer = [this] {
              has_asked_ = false;
              Answer answer;
              for (const auto& [id, count] : ledger_.take_foreign_catches(context_))
                answer.items.insert(answer.items.end(), {id, static_cast<std::uint64_t>(count)});
              return answer;
            }});
  const auto answer = [this] {
    const ErrorLedger::Sums sums = ledger_.sums();
    Answer own{{static_cast<std::uint64_t>(settled_), static_cast<std::uint64_t>(sums.uncaught),
                static_cast<std::uint64_t>(sums.untracked_throws)}};
    for (const std::string& text : ledger_.uncaught(most_shown)) own.lines += text + '\0';
    return own;
  };
  waves_.on(Inquiry::errors,
            {[this](const Words& catches) { settled_ = ledger_.settle(catches_in(catches)); }, answer});
}

void ErrorRounds::tend() {
  if (ledger_.foreign_errors() < catches_worth_a_round || std::exchange(has_asked_, true)) return;
  if (context_.domain().index == 0) return start_round();
  messenger_.begin(Topic::catches);
  messenger_.send_control(0);
}

void ErrorRounds::find_unread(std::function<void(UnreadErrors)> done) {
  done_ = std::move(done);
  start_round();
}

void ErrorRounds::start_round() {
  wants_round_ = std::exchange(is_in_round_, true);
  if (wants_round_) return;
  waves_.ask(Inquiry::catches, {}, [this, done = std::exchange(done_, {})](const Answer& gathered) {
    hand_out(gathered.items, done);
  });
}

void ErrorRounds::hand_out(const Words& catches, const std::function<void(UnreadErrors)>& done) {
  for (const Catches& each : catches_in(catches)) unmatched_catches_ += each.count;
  waves_.ask(Inquiry::errors, catches, [this, done](const Answer& ledgers) {
    unmatched_catches_ -= sum_of(ledgers, settled);
    is_in_round_ = false;
    if (done) return done(unread_in(ledgers));
    if (wants_round_) start_round();
  });
}

UnreadErrors ErrorRounds::unread_in(const Answer& ledgers) const {
  // A catch that no ledger paired may be of an untracked throw.
  const std::int64_t untracked =
      sum_of(ledgers, untracked_throws) - std::max<std::int64_t>(unmatched_catches_, 0);
  const std::int64_t count = sum_of(ledgers, uncaught) + std::max<std::int64_t>(untracked, 0);
  if (count <= 0) return {};
  UnreadErrors found{static_cast<std::uint64_t>(count)};
  std::istringstream in(ledgers.lines);
  for (std::string text; found.first.size() < most_shown && std::getline(in, text, '\0');)
    found.first.push_back(text);
  if (found.first.empty())
    found.first.emplace_back("its message was not kept, since too many errors were uncaught at once");
  return found;
}

}  // namespace troth::runtime
