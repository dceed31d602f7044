#include "runtime/job/supervisor.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <bit>
#include <set>
#include <sstream>

#include "runtime/job/unread_errors.hpp"

namespace troth::runtime {
namespace {

// A job that is merely waiting on the network is looked at this seldom.
constexpr std::chrono::milliseconds patient_gap{100};
constexpr std::chrono::microseconds eager_gap{200};
constexpr std::chrono::milliseconds checkpoint_respite{500};
constexpr std::chrono::milliseconds writing_gap{5};
constexpr std::size_t most_named = 6;

enum IdleSum : std::size_t { sent, received, unfinished, held, blocked, draining, threw };

// What a domain did for its peers.
struct Dealings {
  Burden burden;
  RemoteOperations operations;
};
using DealingsWords = std::array<std::uint64_t, sizeof(Dealings) / sizeof(std::uint64_t)>;

Dealings dealings_of_all(const Words& each) {
  Dealings all;
  for (ByteReader in(std::as_bytes(std::span(each))); !in.rest().empty();) {
    const auto [burden, operations] = in.get<Dealings>();
    all.burden.include(burden);
    for (const auto count : {&RemoteOperations::atomics, &RemoteOperations::puts, &RemoteOperations::gets,
                             &RemoteOperations::messages})
      all.operations.*count += operations.*count;
  }
  return all;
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
    if (cell.producer != nullptr && results.size() < 2) results.push_back(describe(cell.producer->spec));
  });
  std::string lines;
  for (const std::string& line : promises.empty() ? results : promises) lines += line + '\n';
  return lines;
}

Supervisor::Supervisor(Parts& parts, Checkpoints& checkpoints)
    : parts_(parts),
      checkpoints_(checkpoints),
      stall_breaker_(parts, [this] { return is_idle(); }),
      writer_(parts.context, parts.host) {
  parts.waves.on(Inquiry::idle, {.answer = [this] { return when_idle(); }});
  answer_for_errors(parts.waves, parts.domain);
  parts.waves.on(Inquiry::give_up, {.begin = [this](const Words&) { checkpoints_.give_up(); }});
  parts.waves.on(Inquiry::totals, {.answer = [this] { return totals(); }});
  parts.waves.on(Inquiry::finishing, {.begin = [this](const Words&) {
                   CopyCache(parts_.context).hurry();
                   parts_.messenger.flush_without_patience();
                   checkpoints_.cancel();
                 }});
  // First only the domains that hold one of the program's own promises answer, and then all.
  const auto only_promises = std::make_shared<bool>();
  parts.waves.on(Inquiry::deadlock, {[=](const Words& question) { *only_promises = question.at(0) != 0; },
                                     [this, only_promises] {
                                       const std::string lines = unset_promises(parts_.domain);
                                       const bool results = lines.find("(made by") == std::string::npos;
                                       return Answer{.lines = *only_promises && results ? "" : lines};
                                     }});
}

Supervisor::~Supervisor() {
  parts_.domain.errors.free(parts_.context);
  if (result_ != nullptr) parts_.context.unpin(*root_, *result_);
}

void Supervisor::hold_root() { root_ = &parts_.claims.resolve(parts_.context, root_address); }

void Supervisor::spawn_root() {
  Task& entry =
      parts_.context.new_task({.name = launch::entry_task, .kind = entry_kind, .flags = TaskSpec::pinned},
                              *parts_.context.new_parcel({}));
  ThreadContext::retain(*root_);
  entry.result = root_;
  entry.node = 0;
  parts_.context.admit(entry, parts_.domain.cut.epoch.load());
}

void Supervisor::start(std::uint64_t restored_tasks) {
  restored_tasks_ = restored_tasks;
  started_ = true;
  started_at_ = parts_.domain.clock.now();
  next_wave_ = {};
}

bool Supervisor::is_idle() const {
  return parts_.domain.scheduler.is_at_rest(parts_.domain.budget.blocked_tasks());
}

std::optional<Answer> Supervisor::when_idle() {
  const Domain& domain = parts_.domain;
  const Checkpoints::Stage stage = checkpoints_.stage();
  const bool room_is_coming = domain.budget.held_tasks() != 0 && parts_.messenger.lending();
  const bool idle = is_idle() && stage != Checkpoints::Stage::saving && parts_.exchange.idle() &&
                    !parts_.balancer.offers().any() && !room_is_coming && domain.failure_state.load() == 0;
  if (!idle) return std::nullopt;
  return Answer{{parts_.messenger.sent(), parts_.messenger.received(),
                 static_cast<std::uint64_t>(domain.total(&WorkerState::unfinished)),
                 domain.budget.held_tasks(), domain.budget.blocked_tasks(),
                 stage == Checkpoints::Stage::draining ? 1U : 0U, domain.errors.any_thrown() ? 1U : 0U}};
}

Answer Supervisor::totals() {
  const Domain& domain = parts_.domain;
  std::uint64_t leaked = 0;
  domain.cells.each([&](const Cell& cell) {
    if ((cell.references.load() & ~linked_bit) != 0 && cell.address != root_address) ++leaked;
  });
  const rma::Traffic traffic = parts_.messenger.traffic();
  const Uplink& uplink = domain.uplink;
  const auto dealings = std::bit_cast<DealingsWords>(Dealings{
      domain.links.burden.get(),
      {uplink.total(&rma::Port::atomics), uplink.total(&rma::Port::puts), uplink.total(&rma::Port::gets),
       parts_.messenger.messages() + parts_.exchange.relays_opened()}});
  return {{static_cast<std::uint64_t>(domain.total(&WorkerState::finished)), leaked, traffic.bytes_sent,
           traffic.packets_sent, domain.heap.peak_bytes(), parts_.balancer.stolen(),
           static_cast<std::uint64_t>(domain.total(&WorkerState::work_nanoseconds)),
           static_cast<std::uint64_t>(domain.total(&WorkerState::network_nanoseconds))},
          {dealings.begin(), dealings.end()},
          "",
          Profile::sum_of(domain.profiles)};
}

void Supervisor::tend(Instant now) {
  if (!started_) return;
  const bool was_writing = writer_.has_pieces_left();
  writer_.tend();
  if (was_writing && !writer_.has_pieces_left()) {
    awaits_frees_ = true;
    if (next_wave_ != Instant::max()) next_wave_ = now;
  }
  if (!finishing()) {
    result_ = ThreadContext::pin(*root_);
    if (result_ == nullptr && root_->away) parts_.context.want(*root_, 0);
    if (result_ != nullptr) {
      if (result_->failed)
        return parts_.domain.fail(abridged(message_of(*result_), parts_.domain.failure.size() - 1));
      parts_.waves.ask(Inquiry::finishing, {}, [](const Answer&) {});
      if (next_wave_ != Instant::max()) next_wave_ = now;
    }
  }
  if (now < next_wave_) return;
  next_wave_ = Instant::max();
  parts_.waves.ask(Inquiry::idle, {}, [this](const Answer& answer) { on_idle(answer); });
}

void Supervisor::on_idle(const Answer& answer) {
  const bool balanced = answer.sums[sent] == answer.sums[received];
  const bool quiet = balanced && balanced_at_ == answer.sums[sent];
  const bool first_sign = balanced && !balanced_at_;
  balanced_at_ = balanced && !quiet ? std::optional(answer.sums[sent]) : std::nullopt;
  if (quiet) return on_quiet(answer);
  const bool eager = (finishing() && !writer_.has_pieces_left()) || answer.sums[held] != 0;
  next_wave_ = parts_.domain.clock.now();
  if (!first_sign) next_wave_ += eager ? Duration(eager_gap) : Duration(patient_gap);
}

void Supervisor::on_quiet(const Answer& answer) {
  Waves& waves = parts_.waves;
  const auto look_again = [this] { next_wave_ = parts_.domain.clock.now() + eager_gap; };
  if (answer.sums[draining] != 0) {
    // Checkpoints that followed closely on each other could hide a quiet job for ever.
    checkpoints_.put_off(parts_.domain.clock.now() + checkpoint_respite);
    if (answer.sums[blocked] == 0) return look_again();
    // The cut waits for a blocked task, which may be waiting for the memory that the cut keeps.
    return waves.ask(Inquiry::give_up, {}, [look_again](const Answer&) { look_again(); });
  }
  if (answer.sums[held] != 0) return stall_breaker_.start([this] { next_wave_ = {}; });
  if (const std::uint64_t stuck = answer.sums[unfinished]; stuck != 0 || (!finishing() && !root_->is_set())) {
    const auto fail = [this, stuck](const Answer& found) {
      parts_.domain.fail(deadlock_message(found.lines, stuck));
    };
    return waves.ask(Inquiry::deadlock, {1}, [&waves, fail](const Answer& found) {
      found.lines.empty() ? waves.ask(Inquiry::deadlock, {0}, fail) : fail(found);
    });
  }
  if (!finishing()) {
    next_wave_ = {};
    return;
  }
  if (!writer_.has_started()) start_writing();
  if (writer_.has_pieces_left() || std::exchange(awaits_frees_, false)) {
    next_wave_ = parts_.domain.clock.now() + writing_gap;
    return writer_.tend();
  }
  if (answer.sums[threw] == 0) return finish({});
  find_unread_errors(waves, [this](const UnreadErrors& unread) { finish(unread); });
}

void Supervisor::start_writing() {
  writer_.start(*result_);
  path_ = Duration(result_->path_nanoseconds);
  if (!writer_.has_pieces_left()) return;
  // It would keep the pieces. No checkpoint can miss it, since they have been cancelled.
  parts_.context.unpin(*root_, *std::exchange(result_, nullptr));
  parts_.context.release(*std::exchange(root_, nullptr));
}

void Supervisor::finish(const UnreadErrors& unread) {
  parts_.waves.ask(Inquiry::totals, {}, [this, unread](const Answer& total) {
    const auto& sums = total.sums;
    const Dealings dealings = dealings_of_all(total.items);
    const Totals totals{sums[0] + restored_tasks_,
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
                        parts_.domain.clock.now() - started_at_,
                        unread,
                        total.columns,
                        dealings.operations};
    writer_.finish(totals);
  });
}

}  // namespace troth::runtime
