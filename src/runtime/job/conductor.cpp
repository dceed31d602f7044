#include "runtime/job/conductor.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <set>
#include <sstream>

#include "runtime/promise/copy_cache.hpp"

namespace troth::runtime {
namespace {

// A job that is merely waiting on the network is looked at this seldom.
constexpr std::chrono::milliseconds patient_gap{100};
constexpr std::chrono::microseconds eager_gap{200};
constexpr std::chrono::milliseconds checkpoint_respite{500};
constexpr std::chrono::milliseconds writing_gap{5};
constexpr std::chrono::microseconds groups_gap{50'000};
constexpr std::chrono::milliseconds patience_with_trials{500};
constexpr std::chrono::milliseconds patience_beside_unclaimed_groups{10'000};
constexpr std::size_t most_named = 6;
constexpr std::chrono::seconds group_patience_for_messages{6};

enum IdleSum : std::size_t { sent, received, unfinished, held, blocked, draining, threw, finished };
constexpr IdleSum for_aftermath = finished;  // which only the wave for work has

// What a domain did for its peers, and with its disk.
struct Dealings {
  Burden burden;
  RemoteOperations operations;
  Evictions evictions;
  std::uint64_t letters = 0;
};
using DealingsWords = std::array<std::uint64_t, sizeof(Dealings) / sizeof(std::uint64_t)>;

Dealings dealings_of_all(const Words& each) {
  Dealings all;
  for (ByteReader in(std::as_bytes(std::span(each))); !in.rest().empty();) {
    const auto [burden, operations, evictions, letters] = in.get<Dealings>();
    all.burden.include(burden);
    all.operations += operations;
    all.evictions += evictions;
    all.letters += letters;
  }
  return all;
}

// The promise may have been freed.
bool is_unset_at_home(const Domain& domain, const Address& address) {
  if (!domain.made_and_houses(address)) {
    const LockedLink link = domain.links.index.find(address);
    return link && !link.cell().away && !link.cell().is_set();
  }
  const Cell* const cell = domain.cells.at(address.slot);
  return cell != nullptr && !cell->is_set() && (cell->references.load() & ~linked_bit) != 0 &&
         racy_load(cell->address.generation) == address.generation &&
         racy_load(cell->address.creator) == address.creator;
}

std::string deadlock_message(const std::string& lines, std::uint64_t tasks) {
  std::set<std::string> named;
  std::istringstream in(lines);
  for (std::string line; std::getline(in, line) && named.size() < most_named;) named.insert(line);
  return fmt::format("deadlock: {} task{} can never run; waiting for {}", tasks, tasks == 1 ? "" : "s",
                     fmt::join(named, ", and for "));
}

}  // namespace

std::string unset_promises(const Domain& domain) {
  // The program's own promises are where a cycle closes, so they come before the results of tasks.
  std::vector<std::string> promises;
  std::vector<std::string> results;
  domain.cells.each([&](const Cell& cell) {
    if ((cell.references.load() & ~linked_bit) == 0 || cell.is_set()) return;
    if (cell.origin != nullptr && promises.size() < most_named) promises.push_back(describe(*cell.origin));
    if (cell.producer != nullptr && cell.producer->spec.duty() != Duty::name && results.size() < 2)
      results.push_back(describe(cell.producer->spec));
  });
  std::string lines;
  for (const std::string& line : promises.empty() ? results : promises) lines += line + '\n';
  return lines;
}

Conductor::Conductor(Worker& context, Host& host, Messenger& messenger, Claims& claims, Exchange& exchange,
                     Balancer& balancer, Waves& waves, Checkpoints& checkpoints)
    : domain_(context.domain()),
      context_(context),
      host_(host),
      messenger_(messenger),
      claims_(claims),
      exchange_(exchange),
      balancer_(balancer),
      waves_(waves),
      checkpoints_(checkpoints),
      stall_breaker_(context, waves, exchange.pulls(), [this] { return is_idle(); }),
      writer_(context_, host_, waves),
      error_rounds_(context, messenger, waves) {
  waves_.on(Inquiry::idle, {std::bind_front(&Aftermath::hear, &aftermath_), [this] { return when_idle(); }});
  waves_.on(Inquiry::give_up, {.begin = [this](const Words&) { checkpoints_.give_up(); }});
  waves_.on(Inquiry::totals, {[this](const Words&) { stall_breaker_.end(); }, [this] { return totals(); }});
  waves_.on(Inquiry::finishing, {.begin = [this](const Words&) {
              balancer_.note_result();
              CopyCache(context_).hurry();
              messenger_.flush_without_patience();
            }});
  waves_.on(Inquiry::work, {.answer = [this] { return work(); }});
  waves_.on(Inquiry::busy, {.answer = [this] {
              return Answer{{is_idle() ? 0U : 1U, sweeper_.has_gate() ? 1U : 0U}};
            }});
  const auto results = std::make_shared<Words>();
  waves_.on(Inquiry::driver, {[=](const Words& question) { *results = question; },
                              [this, results] {
                                Answer answer{.sums = work().sums, .libraries = host_.opened_libraries()};
                                for (const Address& each : rows_in<Address>(*results)) {
                                  if (is_unset_at_home(domain_, each)) add_row(answer.items, each);
                                }
                                return answer;
                              }});
  waves_.on(Inquiry::cancel, {.begin = [this](const Words&) { checkpoints_.cancel(); }});
  waves_.on(Inquiry::tables, {.answer = [this] { return Answer{{sweeper_.close_tables() ? 1U : 0U}}; }});
  // First only the domains that hold one of the program's own promises answer, and then all.
  const auto only_promises = std::make_shared<bool>();
  waves_.on(Inquiry::deadlock, {[=](const Words& question) { *only_promises = question.at(0) != 0; },
                                [this, only_promises] {
                                  const std::string lines = unset_promises(domain_);
                                  const bool results = lines.find("(made by") == std::string::npos;
                                  return Answer{.lines = *only_promises && results ? "" : lines};
                                }});
}

Conductor::~Conductor() {
  domain_.errors.free(context_);
  if (result_ != nullptr) context_.unpin(*root_, *result_);
}

void Conductor::hold_root() { root_ = &claims_.resolve(context_, root_address); }

void Conductor::spawn_root() {
  Task& entry = context_.new_task({.name = launch::entry_task, .kind = entry_kind, .flags = TaskSpec::pinned},
                                  *context_.new_parcel({}));
  ThreadContext::retain(*root_);
  entry.result = root_;
  entry.node = 0;
  context_.admit(entry, domain_.cut.epoch.load());
}

void Conductor::start(std::uint64_t restored_tasks) {
  restored_tasks_ = restored_tasks;
  started_ = true;
  started_at_ = domain_.clock.now();
  next_wave_ = {};
}

void Conductor::look_for_driver(const std::vector<Address>& results, std::function<void(DriverCensus)> then) {
  Words question;
  for (const Address& each : results) add_row(question, each);
  waves_.ask(Inquiry::driver, question, [this, then = std::move(then)](const Answer& all) {
    const std::string conflict = all.libraries.conflict();
    if (!conflict.empty()) return domain_.fail(conflict);
    // The domains count at different moments, so a sum may be below 0.
    const auto count = [](std::uint64_t sum) { return static_cast<std::int64_t>(sum) < 0 ? 0 : sum; };
    then({rows_in<Address>(all.items), count(all.sums[unfinished]),
          count(all.sums[sent] - all.sums[received])});
  });
}

bool Conductor::is_idle() const { return domain_.scheduler.is_at_rest(domain_.budget.blocked_tasks()); }

std::optional<Answer> Conductor::when_idle() {
  const Domain& domain = domain_;
  const Checkpoints::Stage stage = checkpoints_.stage();
  const bool room_is_coming = domain.budget.held_tasks() != 0 && messenger_.lending();
  const bool idle = is_idle() && stage != Checkpoints::Stage::saving && exchange_.idle() &&
                    !balancer_.offers().any() && !room_is_coming && !domain.store.is_active() &&
                    !mail_.is_under_way() && domain.failure_state.load() == 0;
  if (!idle || !sweeper_.is_settled()) return std::nullopt;
  const std::uint64_t aftermath = aftermath_.answer();  // first, so that the counts show what came meanwhile
  const std::uint64_t deferred = domain.uplink.deferred();
  return Answer{
      {messenger_.sent(), messenger_.received(),
       static_cast<std::uint64_t>(domain.total(&WorkerState::unfinished)),
       domain.budget.held_tasks() + deferred, domain.budget.blocked_tasks() + deferred,
       stage == Checkpoints::Stage::draining ? 1U : 0U, domain.errors.any_thrown() ? 1U : 0U, aftermath},
      {},
      mail_.failure().empty() ? "" : mail_.failure() + '\0'};
}

Answer Conductor::work() const {
  Answer answer;
  answer.sums[unfinished] = static_cast<std::uint64_t>(domain_.total(&WorkerState::unfinished));
  answer.sums[finished] = static_cast<std::uint64_t>(domain_.total(&WorkerState::finished));
  for (const Transit& transit : domain_.uplink.transits) {
    for (const rma::Count& count : transit.sent) answer.sums[sent] += count.get();
    for (const rma::Count& count : transit.landed) answer.sums[received] += count.get();
  }
  return answer;
}

// Tasks may outlast the root's value, as those that make a file's pieces do. A checkpoint that is under way
// when the last has ended would only delay the result. Two waves that agree show that moment.
void Conductor::look_for_work(std::optional<Answer> before) {
  waves_.ask(Inquiry::work, {}, [this, before = std::move(before)](const Answer& found) {
    const bool seems_over = found.sums[unfinished] == 0 && found.sums[sent] == found.sums[received];
    if (!seems_over) {
      const Instant now = domain_.clock.now();
      next_look_ = now + std::clamp<Duration>(now - result_at_, eager_gap, patient_gap);
    } else if (!before || before->sums != found.sums) {
      look_for_work(found);
    } else {
      waves_.ask(Inquiry::cancel, {}, [](const Answer&) {});
    }
  });
}

Answer Conductor::totals() {
  const Domain& domain = domain_;
  std::uint64_t leaked = 0;
  domain.cells.each([&](const Cell& cell) {
    if ((cell.references.load() & ~linked_bit) != 0 && cell.address != root_address) ++leaked;
  });
  const rma::Traffic traffic = messenger_.traffic();
  const Uplink& uplink = domain.uplink;
  const auto dealings = std::bit_cast<DealingsWords>(Dealings{
      domain.links.burden.get(),
      {uplink.total(&rma::Port::atomics), uplink.total(&rma::Port::puts), uplink.total(&rma::Port::gets),
       messenger_.messages() + exchange_.relays_opened()},
      {domain.store.evicted_bytes.load(), domain.store.written_bytes.load(), domain.store.read_bytes.load()},
      domain.outbox.last_serial.load()});
  return {{static_cast<std::uint64_t>(domain.total(&WorkerState::finished)), leaked, traffic.bytes_sent,
           traffic.packets_sent, domain.heap.peak_bytes(), balancer_.stolen(),
           static_cast<std::uint64_t>(domain.total(&WorkerState::work_nanoseconds)),
           static_cast<std::uint64_t>(domain.total(&WorkerState::runtime_nanoseconds))},
          {dealings.begin(), dealings.end()},
          "",
          Profile::sum_of(domain.profiles),
          host_.opened_libraries(),
          host_.moments(domain.index == 0 ? domain.clock.now() - started_at_ : Duration::max())};
}

// Marked tasks, and a group's results, cross its border only when all is quiet.
bool Conductor::keeps_futures_from_readers() const {
  if (!is_group() || result_ == nullptr) return groups_.any_unoffered() && !groups_.any_out();
  const auto is_set = [](const Handle& output) { return !output.cell->away && output.cell->is_set(); };
  const auto has_futures = [](const Handle& output) { return output.cell->value->handle_count != 0; };
  return std::ranges::all_of(result_->handles(), is_set) &&
         std::ranges::any_of(result_->handles(), has_futures);
}

// Droppable work may go on until a task beyond that border lets go of it, so both then run in the trunk.
void Conductor::let_trials_be_judged(Instant now) {
  const Duration patience = groups_.any_unclaimed() ? patience_beside_unclaimed_groups : patience_with_trials;
  next_look_for_trials_ =
      keeps_futures_from_readers() ? std::min(next_look_for_trials_, now + patience) : Instant::max();
  if (now < next_look_for_trials_ || std::exchange(asks_if_busy_, true)) return;
  waves_.ask(Inquiry::busy, {}, [this](const Answer& busy) {
    asks_if_busy_ = false;
    next_look_for_trials_ = Instant::max();
    if (busy.sums[0] == 0 || busy.sums[1] == 0 || !keeps_futures_from_readers()) return;
    is_group() ? domain_.fail("a group's result may hold the future of droppable work")
               : groups_.run_unoffered();
  });
}

void Conductor::tend(Instant now) {
  stall_breaker_.tend(now);
  mail_.tend();
  if (!started_) return;
  if (groups_.tend() && next_wave_ != Instant::max()) next_wave_ = std::min(next_wave_, now + eager_gap);
  if (now >= groups_.patient_until() && !std::exchange(asks_if_busy_, true)) {
    waves_.ask(Inquiry::busy, {}, [this](const Answer& busy) {
      asks_if_busy_ = false;
      groups_.end_patience(busy.sums[0] != 0);
    });
  }
  let_trials_be_judged(now);
  const bool was_writing = writer_.has_pieces_left();
  writer_.tend();
  if (was_writing && !writer_.has_pieces_left()) {
    awaits_frees_ = true;
    if (next_wave_ != Instant::max()) next_wave_ = now;
  }
  if (!finishing()) {
    result_ = context_.pin(*root_);
    if (result_ == nullptr && root_->away) context_.want(*root_, 0);
    if (result_ != nullptr) {
      if (result_->failed) return domain_.fail(abridged(message_of(*result_), domain_.failure.size() - 1));
      waves_.ask(Inquiry::finishing, {}, [](const Answer&) {});
      result_at_ = now;
      if (domain_.attempt.checkpoints) next_look_ = now;
      if (next_wave_ != Instant::max()) next_wave_ = now;
    }
  }
  if (now >= next_look_) {
    next_look_ = Instant::max();
    if (!is_writing()) look_for_work(std::nullopt);
  }
  if (now < next_wave_) return;
  next_wave_ = Instant::max();
  // The futures in a group's result may lead to others.
  const bool may_need_no_message =
      mail_.unsent_messages() != 0 && result_ != nullptr && (!is_group() || result_->handle_count == 0);
  waves_.ask(Inquiry::idle, may_need_no_message ? aftermath_.next_question(*result_) : Words(),
             [this](const Answer& answer) { on_idle(answer); });
}

void Conductor::on_idle(const Answer& answer) {
  const bool balanced = answer.sums[sent] == answer.sums[received];
  const bool quiet = balanced && balanced_at_ == answer.sums[sent];
  const bool first_sign = balanced && !balanced_at_;
  balanced_at_ = balanced && !quiet ? std::optional(answer.sums[sent]) : std::nullopt;
  if (quiet) return on_quiet(answer);
  const bool eager =
      (finishing() && !writer_.has_pieces_left()) || answer.sums[held] != 0 || groups_.awaits_quiet();
  next_wave_ = domain_.clock.now();
  if (!first_sign) next_wave_ += eager ? Duration(eager_gap) : Duration(patient_gap);
}

void Conductor::on_quiet(const Answer& answer) {
  const auto look_again = [this] { next_wave_ = domain_.clock.now() + eager_gap; };
  if (answer.sums[draining] != 0) {
    // Checkpoints that followed closely on each other could hide a quiet job for ever.
    checkpoints_.put_off(domain_.clock.now() + checkpoint_respite);
    if (answer.sums[blocked] == 0) return look_again();
    // The cut waits for a blocked task, which may be waiting for the memory that the cut keeps.
    return waves_.ask(Inquiry::give_up, {}, [look_again](const Answer&) { look_again(); });
  }
  if ((groups_.any_out() || groups_.any_unclaimed()) && answer.sums[held] != 0) {
    return stall_breaker_.evict([this, look_again](bool room_is_coming) {
      if (!room_is_coming) groups_.make_way();
      look_again();
    });
  }
  if (groups_.any()) {
    answer.sums[held] != 0 ? groups_.make_way() : groups_.on_quiet();
    next_wave_ = domain_.clock.now() + (groups_.any() && !groups_.awaits_quiet() ? groups_gap : eager_gap);
    return;
  }
  if (answer.sums[held] != 0) return stall_breaker_.start([this] { next_wave_ = {}; });
  if (!answer.lines.empty()) return domain_.fail(answer.lines.substr(0, answer.lines.find('\0')));
  if (mail_.unsent_messages() != 0) return await_messages(answer);
  if (awaits_driver(answer.sums[unfinished])) return;
  if (const std::uint64_t stuck = answer.sums[unfinished]; stuck != 0 || (!finishing() && !root_->is_set())) {
    domain_.driver.is_being_judged = true;
    domain_.driver.quiet_since.store(0);
    return waves_.ask(Inquiry::tables, {}, [=, this](const Answer& dropped) {
      domain_.driver.is_being_judged = dropped.sums[0] == 0;
      dropped.sums[0] != 0 ? look_again() : report_deadlock(stuck);
    });
  }
  if (!finishing()) {
    next_wave_ = {};
    return;
  }
  if (!is_writing()) start_writing();
  if (writer_.has_pieces_left() || std::exchange(awaits_frees_, false)) {
    next_wave_ = domain_.clock.now() + writing_gap;
    return writer_.tend();
  }
  if (answer.sums[threw] == 0) return finish({});
  error_rounds_.find_unread([this](const UnreadErrors& unread) { finish(unread); });
}

// A driver may yet ask its tables, so they are closed only if the desk has found a get's promise unset since
// the job fell quiet. That it has not answered shows nothing, since it may be paused or slow.
bool Conductor::awaits_driver(std::uint64_t stuck) {
  if (!domain_.attempt.is_driven || finishing() || root_->is_set()) return false;
  DriverSide& side = domain_.driver;
  if (side.quiet_since.load() == 0) side.quiet_since.store(++quiet_waves_);
  if (stuck != 0 && side.unset_since.load() == side.quiet_since.load()) return false;
  side.is_idle.store(!side.is_awaited.load());
  next_wave_ = domain_.clock.now() + patient_gap;
  return true;
}

void Conductor::await_messages(const Answer& quiet) {
  const bool goes_on =
      mail_.drop_unwanted(aftermath_.needs_no_message(quiet.sums[for_aftermath], quiet.sums[unfinished]));
  domain_.driver.is_idle.store(!goes_on);
  next_wave_ = domain_.clock.now() + (goes_on ? Duration(eager_gap) : Duration(patient_gap));
  // The sender may first want a file of another group, which needs this one's machine.
  if (is_group() && !goes_on && ++waves_for_messages_ > group_patience_for_messages / patient_gap)
    domain_.fail("a group kept its machine waiting for a message");
}

void Conductor::report_deadlock(std::uint64_t stuck) {
  const auto fail = [this, stuck](const Answer& found) {
    domain_.fail(deadlock_message(found.lines, stuck));
  };
  waves_.ask(Inquiry::deadlock, {1}, [this, fail](const Answer& found) {
    found.lines.empty() ? waves_.ask(Inquiry::deadlock, {0}, fail) : fail(found);
  });
}

void Conductor::start_writing() {
  checkpoints_.cancel();
  if (is_group()) {
    awaits_frees_ = true;
    if (ending_.write_values(*root_)) drop_result();
    return;
  }
  writer_.start(*result_);
  path_ = Duration(result_->path_nanoseconds);
  if (writer_.has_pieces_left()) drop_result();
}

// It would keep what its futures lead to. No checkpoint can miss it, since they have been cancelled.
void Conductor::drop_result() {
  context_.unpin(*root_, *std::exchange(result_, nullptr));
  context_.release(*std::exchange(root_, nullptr));
}

void Conductor::finish(const UnreadErrors& unread) {
  waves_.ask(Inquiry::totals, {}, [this, unread](const Answer& total) {
    if (const std::string conflict = total.libraries.conflict(); !conflict.empty())
      return domain_.fail(conflict);
    const auto& sums = total.sums;
    const Dealings dealings = dealings_of_all(total.items);
    Totals totals{sums[0] + restored_tasks_,
                  restored_tasks_,
                  sums[1],
                  sums[2],
                  sums[3],
                  sums[4],
                  sums[5],
                  Duration(sums[6]),
                  path_,
                  dealings.burden,
                  Duration(sums[7]),
                  domain_.clock.now() - started_at_,
                  unread,
                  total.columns,
                  dealings.operations,
                  dealings.evictions};
    groups_.add_to(totals);
    totals.libraries = total.libraries;
    totals.moments = total.moments;
    totals.may_have_emitted = !is_group() && (dealings.letters != 0 || groups_.has_offered());
    is_group() ? ending_.finish(totals, total.libraries) : writer_.finish(totals);
  });
}

}  // namespace troth::runtime
