#include "runtime/job/machine_survey.hpp"

#include <cmath>
#include <cstring>

namespace troth::runtime {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds shortest_interval{200};
// Larger clusters are surveyed less often, so that domain 0 reads no more reports a second.
constexpr milliseconds interval_each_domain{1};
// The first choice comes early, since a slow machine costs as much at the start as later.
constexpr milliseconds first_wave{20};
constexpr double memory_seconds = 2;
// A machine that has only ever stolen a task or two is not one that the job uses.
constexpr double least_busy = 0.002;
// Fewer say too little about a machine's speed.
constexpr double fewest_long_tasks = 48;

struct Row {
  std::uint32_t domain = 0;
  MachineReport report;
};
using PackedRow = std::array<std::uint64_t, 2>;

// The words of a question: these flags, and then the table if it has changed.
constexpr std::uint64_t keep_probing = 1;
// The sums of an answer.
constexpr std::size_t domains_that_place = 0;
constexpr std::size_t domains_that_worked = 1;

std::uint8_t in_parts(double share) {
  return static_cast<std::uint8_t>(std::ceil(std::clamp(share, 0.0, 1.0) * PlaceShare::whole));
}

}  // namespace

MachineSurvey::MachineSurvey(Domain& domain, Messenger& messenger, Waves& waves)
    : domain_(domain),
      waves_(waves),
      round_trips_(domain, messenger),
      interval_(std::max(shortest_interval, interval_each_domain * domain.attempt.topology.domains())),
      measured_at_(domain.clock.now()) {
  time_.seen = measured_at_.time_since_epoch().count();
  waves.on(Inquiry::machines,
           {[this](const Words& question) { on_question(question); }, [this] { return own_answer(); }});
  const std::uint32_t domains = domain.attempt.topology.domains();
  if (domain.index != 0 || domain.alone() || domains > PeerLoads::most_domains) return;
  choice_.emplace(domains);
  next_wave_ = measured_at_ + first_wave;
}

void MachineSurvey::tend(Instant now) {
  round_trips_.tend(now);
  if (now >= next_wave_) ask();
}

void MachineSurvey::ask() {
  next_wave_ = Instant::max();
  Words question{probing_ ? keep_probing : 0};
  if (has_news_) {
    const auto table = std::as_bytes(choice_->shares());
    question.resize(1 + (table.size() + sizeof(question[0]) - 1) / sizeof(question[0]));
    std::memcpy(&question[1], table.data(), table.size());
  }
  waves_.ask(Inquiry::machines, question, [this](const Answer& answer) { on_answer(answer); });
}

void MachineSurvey::on_question(const Words& question) {
  if (question.empty()) throw Malformed("a survey has no flags");
  if ((question[0] & keep_probing) != 0) round_trips_.probe_until(domain_.clock.now() + 2 * interval_);
  if (question.size() == 1) return;
  ByteReader table(std::as_bytes(std::span(question).subspan(1)));
  for (DomainIndex index = 0; index < domain_.attempt.topology.domains(); ++index)
    domain_.peer_loads.shares.at(index).store(table.get<PlaceShare>(), relaxed);
}

Answer MachineSurvey::own_answer() {
  const Instant now = domain_.clock.now();
  const double fade = std::exp(
      -std::chrono::duration<double>(now - std::exchange(measured_at_, now)).count() / memory_seconds);
  const std::int64_t busy_before = busy_.seen;
  time_.advance(now.time_since_epoch().count(), fade);
  busy_.advance(domain_.total(&WorkerState::work_nanoseconds), fade);
  long_tasks_.advance(domain_.total(&WorkerState::long_tasks), fade);
  long_task_time_.advance(domain_.total(&WorkerState::long_task_nanoseconds), fade);

  const std::uint32_t workers = domain_.scheduler.workers();
  const double task = long_tasks_.sum < fewest_long_tasks ? 0 : long_task_time_.sum / long_tasks_.sum;
  const double busy = busy_.sum / workers / std::max(time_.sum, 1.0);
  domain_.peer_loads.busy.store(static_cast<float>(busy), relaxed);
  const Budget& budget = domain_.budget;
  const MachineReport report{
      .round_trip_nanoseconds = static_cast<std::uint32_t>(round_trips_.typical().count()),
      .task_nanoseconds = static_cast<std::uint32_t>(std::min(task, 4e9)),
      .workers = static_cast<std::uint16_t>(workers),
      .busy = in_parts(busy - least_busy),
      .memory_used = in_parts(static_cast<double>(budget.used()) / static_cast<double>(budget.limit()))};
  const auto row = std::bit_cast<PackedRow>(Row{domain_.index, report});
  Answer answer{.items = {row.begin(), row.end()}};
  answer.sums[domains_that_place] = domain_.peer_loads.places_afar.load(relaxed) ? 1 : 0;
  answer.sums[domains_that_worked] = busy_.seen != busy_before ? 1 : 0;
  return answer;
}

void MachineSurvey::on_answer(const Answer& answer) {
  if (!choice_) return;
  std::vector<MachineReport> reports(domain_.attempt.topology.domains());
  for (std::size_t at = 0; at + 1 < answer.items.size(); at += 2) {
    const auto row = std::bit_cast<Row>(PackedRow{answer.items[at], answer.items[at + 1]});
    if (row.domain >= reports.size()) throw Malformed("a survey names no domain");
    reports[row.domain] = row.report;
  }
  probing_ = answer.sums[domains_that_place] != 0 && answer.sums[domains_that_worked] != 0;
  // A new table goes out at once, and is then given time to show its effect.
  has_news_ = !has_news_ && probing_ && choice_->update(reports);
  next_wave_ = domain_.clock.now() + (has_news_ ? Duration{} : interval_);
}

}  // namespace troth::runtime
