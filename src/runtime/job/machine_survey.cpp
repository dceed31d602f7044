#include "runtime/job/machine_survey.hpp"

#include <cmath>
#include <cstring>
#include <map>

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

// A job binds many places at once, before anything has been measured. It still has few values after this many
// surveys, so those places are then bound afresh.
constexpr int first_surveys = 4;
// Domain 0 reads about this many proposals in a wave at most.
constexpr std::size_t most_proposals = 1U << 16;

// The flags of a question. The verdicts follow them, and then any new choice.
constexpr std::uint64_t wants_reports = 1;
constexpr std::uint64_t probe_round_trips = 2;
constexpr std::uint64_t probe_lateness = 4;
constexpr std::uint64_t has_choice = 8;
constexpr std::uint64_t bind_afresh = 16;
// The sums of an answer.
constexpr std::size_t domains_that_place = 0;
constexpr std::size_t domains_that_worked = 1;
constexpr std::size_t domains_that_spread = 2;

// A domain's part of an answer's items. Its proposals follow.
struct SurveyRow {
  std::uint64_t domain = 0;
  MachineReport report;
};
static_assert(sizeof(SurveyRow) % sizeof(std::uint64_t) == 0);

Words in_words(const ByteWriter& out) {
  Words words((out.bytes().size() + sizeof(std::uint64_t) - 1) / sizeof(std::uint64_t));
  std::memcpy(words.data(), out.bytes().data(), out.bytes().size());
  return words;
}

std::uint8_t in_parts(double share) {
  return static_cast<std::uint8_t>(std::ceil(std::clamp(share, 0.0, 1.0) * PlaceShare::whole));
}

}  // namespace

MachineSurvey::MachineSurvey(Domain& domain, Host& host, Messenger& messenger, Waves& waves, bool restores)
    : domain_(domain),
      host_(host),
      waves_(waves),
      round_trips_(domain, messenger),
      interval_(std::max(shortest_interval, interval_each_domain * domain.attempt.topology.domains())),
      measured_at_(domain.clock.now()),
      surveys_to_rebind_(restores ? 0 : first_surveys),
      resumes_(restores) {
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
  const bool reports = domain_.clock.now() >= next_reports_;
  const bool ranks =
      probing_ && choice_->has_room_to_choose() && (habits_.spreads || domain_.bindings.in_use());
  const bool probes = ranks || (probing_ && habits_.places);
  ByteWriter out;
  out.put((reports ? wants_reports : 0) | (probes ? probe_round_trips : 0) | (ranks ? probe_lateness : 0) |
          (has_news_ ? has_choice : 0) | (rebinds_ ? bind_afresh : 0));
  out.put_all(std::exchange(verdicts_, {}));
  if (has_news_) {
    out.put_all(choice_->shares());
    for (const Tier tier : {Tier::soon, Tier::later}) {
      std::vector<std::uint16_t> seats;
      for (const DomainIndex index : choice_->seats(tier))
        seats.push_back(static_cast<std::uint16_t>(domain_.logical_machines.occupied_by(index)));
      out.put_all(seats);
    }
  }
  waves_.ask(Inquiry::machines, in_words(out), [this](const Answer& answer) { on_answer(answer); });
}

void MachineSurvey::on_question(const Words& question) {
  ByteReader in(std::as_bytes(std::span(question)));
  const auto flags = in.get<std::uint64_t>();
  reports_ = (flags & wants_reports) != 0;
  if ((flags & probe_round_trips) != 0) round_trips_.probe_until(domain_.clock.now() + 2 * interval_);
  if (reports_) lateness_ = (flags & probe_lateness) != 0 ? host_.take_lateness(2 * interval_) : Lateness{};
  for (const Binding& verdict : in.get_all<std::vector<Binding>>()) domain_.bindings.decide(verdict);
  if ((flags & has_choice) == 0) return;
  const auto shares = in.get_all<std::vector<PlaceShare>>();
  for (std::size_t index = 0; index < shares.size(); ++index)
    domain_.peer_loads.shares.at(index).store(shares[index], relaxed);
  domain_.peer_loads.resting.store(std::ranges::count_if(shares, &PlaceShare::rests), relaxed);
  for (const Tier tier : {Tier::soon, Tier::later})
    domain_.bindings.seat(tier, in.get_all<std::vector<std::uint16_t>>());
  if ((flags & bind_afresh) != 0) domain_.bindings.forget();
}

MachineReport MachineSurvey::own_report() {
  const Instant now = domain_.clock.now();
  const double fade = std::exp(
      -std::chrono::duration<double>(now - std::exchange(measured_at_, now)).count() / memory_seconds);
  time_.advance(now.time_since_epoch().count(), fade);
  busy_.advance(domain_.total(&WorkerState::work_nanoseconds), fade);
  long_tasks_.advance(domain_.total(&WorkerState::long_tasks), fade);
  long_task_time_.advance(domain_.total(&WorkerState::long_task_nanoseconds), fade);

  const std::uint32_t workers = domain_.scheduler.workers();
  const double task = long_tasks_.sum < fewest_long_tasks ? 0 : long_task_time_.sum / long_tasks_.sum;
  const double busy = busy_.sum / workers / std::max(time_.sum, 1.0);
  domain_.peer_loads.busy.store(static_cast<float>(busy), relaxed);
  const Budget& budget = domain_.budget;
  return {
      .round_trip_nanoseconds = static_cast<std::uint32_t>(round_trips_.typical().count()),
      .task_nanoseconds = static_cast<std::uint32_t>(std::min(task, 4e9)),
      .late_nanoseconds = static_cast<std::uint32_t>(lateness_.sum.count() / std::max(lateness_.tries, 1U)),
      .cores = static_cast<std::uint16_t>(domain_.cores()),
      .busy = in_parts(busy - least_busy),
      .memory_used = in_parts(static_cast<double>(budget.used()) / static_cast<double>(budget.limit()))};
}

Answer MachineSurvey::own_answer() {
  const std::int64_t busy_before = busy_.seen;
  ByteWriter out;
  out.put(SurveyRow{domain_.index, reports_ ? own_report() : MachineReport{}});
  out.put_all(domain_.bindings.proposals(most_proposals / domain_.attempt.topology.domains()));
  Answer answer{.items = in_words(out)};
  const bool places = domain_.peer_loads.places_afar.load(relaxed) || domain_.bindings.in_use();
  answer.sums[domains_that_place] = places ? 1 : 0;
  answer.sums[domains_that_spread] = domain_.peer_loads.spreads.load(relaxed) ? 1 : 0;
  // A job may begin with one long task, and is ranked meanwhile.
  const bool worked =
      busy_.seen != busy_before || (domain_.bindings.in_use() && !domain_.scheduler.all_asleep());
  answer.sums[domains_that_worked] = worked ? 1 : 0;
  return answer;
}

void MachineSurvey::on_answer(const Answer& answer) {
  if (!choice_) return;
  std::vector<MachineReport> reports(domain_.attempt.topology.domains());
  for (ByteReader in(std::as_bytes(std::span(answer.items))); !in.rest().empty();) {
    const auto row = in.get<SurveyRow>();
    if (row.domain >= reports.size()) throw Malformed("a survey names no domain");
    reports[row.domain] = row.report;
    for (const Binding& proposal : in.get_all<std::vector<Binding>>()) {
      if (domain_.bindings.decide(proposal)) verdicts_.push_back(proposal);
    }
  }
  // A new choice goes out at once. So do the verdicts on places that were bound while it was on its way.
  const bool had_news = std::exchange(has_news_, false);
  rebinds_ = false;
  if (reports_) choose(reports, answer);
  next_wave_ = has_news_ || (had_news && !verdicts_.empty()) ? domain_.clock.now() : next_reports_;
}

std::vector<std::uint32_t> MachineSurvey::later_places() const {
  std::map<std::uint32_t, std::uint32_t> by_logical_machine;
  for (const Binding& binding : domain_.bindings.all()) {
    if (static_cast<Tier>(binding.tier) == Tier::later) ++by_logical_machine[binding.logical];
  }
  std::vector<std::uint32_t> places(domain_.attempt.topology.domains());
  for (DomainIndex index = 0; index < places.size(); ++index)
    places[index] = by_logical_machine[domain_.logical_machines.occupied_by(index)];
  return places;
}

void MachineSurvey::choose(std::span<const MachineReport> reports, const Answer& answer) {
  next_reports_ = domain_.clock.now() + interval_;
  habits_ = {.places = answer.sums[domains_that_place] != 0,
             .spreads = answer.sums[domains_that_spread] != 0 && !domain_.bindings.in_use()};
  probing_ = (habits_.places || habits_.spreads) && answer.sums[domains_that_worked] != 0;
  if (!probing_) return;
  const bool resumes = std::exchange(resumes_, false) && domain_.bindings.in_use();
  // Those of the first surveys will be bound afresh.
  if (surveys_to_rebind_ == 0 && choice_->has_room_to_choose()) choice_->note_held(later_places());
  if (resumes) choice_->resume();
  has_news_ = choice_->update(reports, habits_) || resumes;
  if (surveys_to_rebind_ == 0 || !domain_.bindings.in_use()) return;
  if (--surveys_to_rebind_ != 0) {
    // Seats are hard to lose, so none is given on a first impression.
    choice_->unseat_all();
    return;
  }
  rebinds_ = !choice_->seats(Tier::soon).empty();
  has_news_ = has_news_ || rebinds_;
}

}  // namespace troth::runtime
