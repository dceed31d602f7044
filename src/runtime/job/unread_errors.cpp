#include "runtime/job/unread_errors.hpp"

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <sstream>

namespace troth::runtime {
namespace {

using Counts = ErrorLedger::Counts;

constexpr std::size_t most_shown = 3;

// An empty question asks for the counts. Otherwise it lists the errors whose messages are wanted.
Answer answer_from(const ErrorLedger& ledger, const Words& question) {
  Answer answer;
  for (const std::uint64_t id : question) {
    if (const std::string text = ledger.text_of(id); !text.empty()) answer.lines += text + '\0';
  }
  if (!question.empty()) return answer;
  for (const Counts& counts : ledger.counts()) {
    const auto words = std::bit_cast<std::array<std::uint64_t, 3>>(counts);
    answer.items.insert(answer.items.end(), words.begin(), words.end());
  }
  return answer;
}

std::vector<Counts> merged(const Words& ledgers) {
  std::vector<Counts> all;
  boost::unordered_flat_map<std::uint64_t, std::size_t> positions;
  for (ByteReader in(std::as_bytes(std::span(ledgers))); !in.rest().empty();) {
    const auto more = in.get<Counts>();
    const auto [position, is_new] = positions.emplace(more.id, all.size());
    Counts& sum = is_new ? all.emplace_back(Counts{more.id}) : all[position->second];
    sum.thrown += more.thrown;
    sum.caught += more.caught;
  }
  return all;
}

}  // namespace

void answer_for_errors(Waves& waves, const Domain& domain) {
  const auto asked = std::make_shared<Words>();
  waves.on(Inquiry::errors, {[asked](const Words& question) { *asked = question; },
                             [asked, &domain] { return answer_from(domain.errors, *asked); }});
}

void find_unread_errors(Waves& waves, const std::function<void(UnreadErrors)>& done) {
  waves.ask(Inquiry::errors, {}, [&waves, done](const Answer& ledgers) {
    std::int64_t unread = 0;
    std::int64_t untracked = 0;  // thrown less caught, among those that a full ledger could not pair
    std::int64_t untracked_catches = 0;
    Words shown;
    for (const Counts& error : merged(ledgers.items)) {
      if (error.id == ErrorLedger::overflow) untracked_catches = error.caught;
      if (error.id == ErrorLedger::overflow || error.thrown == 0) {
        untracked += error.thrown - error.caught;
      } else if (error.caught <= 0) {
        unread += error.thrown;
        if (shown.size() < most_shown) shown.push_back(error.id);
      }
    }
    const std::int64_t count = unread + std::max(untracked, -untracked_catches);
    if (count <= 0 || shown.empty()) return done({});
    waves.ask(Inquiry::errors, shown, [done, count](const Answer& texts) {
      UnreadErrors found{static_cast<std::uint64_t>(count)};
      std::istringstream in(texts.lines);
      for (std::string text; found.first.size() < most_shown && std::getline(in, text, '\0');)
        found.first.push_back(text);
      done(found);
    });
  });
}

}  // namespace troth::runtime
