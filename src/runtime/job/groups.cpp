#include "runtime/job/groups.hpp"

#include <fmt/format.h>

#include <boost/pending/disjoint_sets.hpp>

#include "runtime/job/group_run.hpp"
#include "runtime/place/route.hpp"
#include "runtime/store/block_store.hpp"
#include "runtime/store/damaged_file.hpp"
#include "runtime/task/cut.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_groups_out = 16384;
// Groups whose inputs differ at all have a copy each of those that they share. So beyond this many for each
// machine, their files may take only a budget of the disk.
constexpr std::size_t least_groups_out = 4;
constexpr std::size_t slight_result_bytes = 4096;
// The program did not ask for its library's calls to wait behind all its other work.
constexpr std::chrono::seconds patience_of_stages{1};
constexpr std::chrono::seconds patience_of_unclaimed_stages{600};

// Which of some tasks makes each promise. A task is tied to one of its own team whose future it is given.
class Ties {
 public:
  explicit Ties(std::span<Task* const> tasks) : tasks_(tasks) {
    for (const Task* const task : tasks) makers_.emplace(task->result, makers_.size());
  }

  [[nodiscard]] std::optional<std::uint32_t> maker_for(const Task& reader, const Cell* cell) const {
    const auto found = makers_.find(cell);
    if (found == makers_.end() || tasks_[found->second]->spec.team != reader.spec.team) return std::nullopt;
    return found->second;
  }
  // Calls visit(reader, maker) with their positions.
  template <class Visit>
  void each(const Visit& visit) const {
    for (std::uint32_t reader = 0; reader < tasks_.size(); ++reader) {
      for (const Handle& handle : tasks_[reader]->arguments->handles()) {
        if (const auto maker = maker_for(*tasks_[reader], handle.cell)) visit(reader, *maker);
      }
    }
  }
  [[nodiscard]] std::vector<Cell*> from_outside(std::span<Task* const> readers) const {
    std::vector<Cell*> cells;
    for (const Task* const reader : readers) {
      for (const Handle& handle : reader->arguments->handles()) {
        if (handle.cell != nullptr && !maker_for(*reader, handle.cell)) cells.push_back(handle.cell);
      }
    }
    return cells;
  }

 private:
  std::span<Task* const> tasks_;
  boost::unordered_flat_map<const Cell*, std::uint32_t> makers_;
};

std::vector<std::vector<Task*>> tied_sets(std::span<Task* const> tasks, bool only_by_large_values = false) {
  boost::disjoint_sets_with_storage<> sets(tasks.size());
  Ties(tasks).each([&](std::size_t reader, std::size_t maker) {
    if (!only_by_large_values || (tasks[maker]->spec.flags & TaskSpec::leads) != 0)
      sets.union_set(reader, maker);
  });
  std::vector<std::vector<Task*>> all;
  std::map<std::size_t, std::size_t> positions;
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    const auto [entry, is_new] = positions.emplace(sets.find_set(index), all.size());
    (is_new ? all.emplace_back() : all[entry->second]).push_back(tasks[index]);
  }
  return all;
}

bool is_stage(const Task* task) { return (task->spec.flags & (TaskSpec::leads | TaskSpec::follows)) != 0; }

// Which results of a tied set anything else could read. Requires a quiet job: nothing runs, and a handle can
// be had only from one who has it.
std::vector<bool> read_outside(std::span<Task* const> set, const SoleHolder& sole_holder) {
  std::vector<std::uint32_t> handles(set.size(), 1);
  Ties(set).each([&](std::uint32_t /*reader*/, std::uint32_t maker) { ++handles[maker]; });
  std::vector<bool> is_read;
  for (const Task* const task : set) {
    Cell& result = *task->result;
    const std::uint32_t all = result.references.load() & ~linked_bit;
    is_read.push_back(all != handles[is_read.size()] || (result.away && !sole_holder.holds_alone(result)));
  }
  return is_read;
}

// As a group, it would have a large value copied out or in.
bool shares_large_values(std::span<Task* const> set, const SoleHolder& sole_holder) {
  const std::vector<bool> is_read = read_outside(set, sole_holder);
  std::vector<bool> has_leader(set.size());
  Ties(set).each([&](std::uint32_t reader, std::uint32_t maker) {
    if ((set[maker]->spec.flags & TaskSpec::leads) != 0) has_leader[reader] = true;
  });
  for (std::size_t index = 0; index < set.size(); ++index) {
    const auto flags = set[index]->spec.flags;
    if ((flags & TaskSpec::leads) != 0 && is_read[index]) return true;
    if ((flags & TaskSpec::follows) != 0 && !has_leader[index]) return true;
  }
  return false;
}

// Takes out the stages that form no group. Those that `may_be_out` do not go with later readers of their
// small results.
std::vector<Task*> take_shared_stages(std::vector<Task*>& tasks, bool may_be_out,
                                      const SoleHolder& sole_holder) {
  std::vector<Task*> shared;
  if (std::ranges::none_of(tasks, is_stage)) return shared;
  for (const std::vector<Task*>& set : tied_sets(tasks, may_be_out)) {
    if (shares_large_values(set, sole_holder))
      std::ranges::copy_if(set, std::back_inserter(shared), is_stage);
  }
  const boost::unordered_flat_set<Task*> taken(shared.begin(), shared.end());
  std::erase_if(tasks, [&](Task* task) { return taken.contains(task); });
  return shared;
}

std::int64_t given_priority(const TaskSpec& spec) { return spec.has_given_priority() ? spec.priority : 0; }

// Without what depends on the trunk's machines, so that a later attempt asks for the very same.
TaskSpec spec_in_group(TaskSpec spec) {
  spec.priority = given_priority(spec);
  if (spec.place.by == place::rule::anywhere) spec.place = anywhere();
  spec.team = {};
  spec.flags &= ~(TaskSpec::group | TaskSpec::unranked);
  spec.depth = spec.rank_bits = 0;
  return spec;
}

}  // namespace

// It changes whenever a withheld task may have come, or got a value.
std::int64_t Groups::progress() const {
  return domain_.total(&WorkerState::finished) +
         static_cast<std::int64_t>(domain_.withheld_tasks.load() << 40) +
         static_cast<std::int64_t>(domain_.uplink.total(&rma::Port::finished)) +
         domain_.total(&WorkerState::parked);
}

void Groups::take_in() {
  for (Waiter* entry = domain_.newly_withheld.exchange(nullptr); entry != nullptr;) {
    unoffered_.insert(entry->task);
    if (is_stage(entry->task) &&
        (patient_until_ == Instant::max() || (entry->task->spec.flags & TaskSpec::leads) != 0))
      be_patient();
    flow_.deallocate(std::exchange(entry, entry->next), sizeof(Waiter));
  }
}

void Groups::be_patient() {
  patient_until_ =
      domain_.clock.now() + (any_unclaimed() ? patience_of_unclaimed_stages : patience_of_stages);
}

void Groups::end_patience(bool job_is_busy) {
  take_in();
  if (domain_.clock.now() < patient_until_) return;
  std::vector<Task*> stages = unoffered_tasks();
  std::erase_if(stages, std::not_fn(is_stage));
  if (!job_is_busy && !stages.empty()) return be_patient();
  patient_until_ = Instant::max();
  run_early(stages, "the rest of the job has been busy ever since it restarted");
}

void Groups::run_unoffered() {
  const auto has_inputs = [&](Task* task) {
    const std::span<Waiter> inputs = task->waiters();
    const auto has_come = [](const Waiter& input) {
      return input.cell->is_set() || input.cell->value_bytes.load(relaxed) != 0;
    };
    for (const Waiter& input : inputs) {
      if (input.cell->away && !has_come(input)) flow_.want(*input.cell, task->spec.priority);
    }
    return std::ranges::all_of(inputs, has_come);
  };
  for (const std::vector<Task*>& set : tied_sets(unoffered_tasks())) {
    if (std::ranges::any_of(set, has_inputs)) run_early(set, "droppable work may be waiting for them");
  }
}

std::vector<Task*> Groups::unoffered_tasks() {
  take_in();
  std::vector<Task*> tasks(unoffered_.begin(), unoffered_.end());
  std::ranges::sort(tasks, {},
                    [](const Task* task) { return std::pair(given_priority(task->spec), task->spec.name); });
  return tasks;
}

bool Groups::knows_holders(std::span<Task* const> tasks) {
  if (!std::exchange(has_asked_for_holders_, true)) {
    std::vector<Cell*> proxies;
    for (const Task* const task : tasks) {
      if (task->result->away) proxies.push_back(task->result);
    }
    sole_holder_.ask(proxies);
  }
  return !(has_asked_for_holders_ = sole_holder_.is_asking());
}

bool Groups::keep_ready(std::vector<Task*>& tasks, std::vector<Task*>& own) {
  enum class State : std::uint8_t { ready, waits, stays, may_have_left };
  const Ties ties(tasks);
  bool asked = false;
  std::map<std::vector<Cell*>, State> known;
  const auto state_of = [&](Task* task) {
    const auto sets = [](const Handle& handle) {
      return handle.cell != nullptr && handle.role >= Role::promise;
    };
    if (std::ranges::any_of(task->arguments->handles(), sets)) return State::stays;
    const auto [entry, is_new] = known.try_emplace(ties.from_outside({&task, 1}));
    if (!is_new) return entry->second;
    const Reach reach(flow_, entry->first);
    asked = gathering_.ask(flow_, reach) || asked;
    // An earlier attempt may have had a larger budget.
    if (!reach.can_travel() && any_unclaimed()) return entry->second = State::may_have_left;
    // This domain's ledger would not learn that a group had caught an error.
    if (!reach.can_travel() || reach.has_failures()) return entry->second = State::stays;
    return entry->second = reach.missing().empty() ? State::ready : State::waits;
  };
  std::vector<Task*> staying;
  std::vector<std::uint32_t> waiting;
  for (std::uint32_t index = 0; index < tasks.size(); ++index) {
    const State state = state_of(tasks[index]);
    if (state == State::stays) staying.push_back(tasks[index]);
    if (state == State::may_have_left) own.push_back(tasks[index]);
    if (state == State::waits || state == State::may_have_left) waiting.push_back(index);
  }
  if (asked || !staying.empty()) {
    gathering_.end_round();
    run_here(staying);
    return false;
  }
  std::multimap<std::uint32_t, std::uint32_t> readers;
  ties.each([&](std::uint32_t reader, std::uint32_t maker) { readers.emplace(maker, reader); });
  while (!waiting.empty()) {
    const std::uint32_t maker = waiting.back();
    waiting.pop_back();
    if (std::exchange(tasks[maker], nullptr) == nullptr) continue;
    for (auto [reader, end] = readers.equal_range(maker); reader != end; ++reader)
      waiting.push_back(reader->second);
  }
  std::erase(tasks, nullptr);
  return true;
}

GroupRequest Groups::write(Group& group, std::map<std::vector<Cell*>, std::string>& value_files) {
  const Ties ties(group.tasks);
  group.is_read = read_outside(group.tasks, sole_holder_);

  const std::uint64_t serial = ++last_serial_;
  const auto [values, is_new] =
      value_files.emplace(ties.from_outside(group.tasks), fmt::format("{}.values", serial));
  const Reach reach(flow_, values->first);
  if (!reach.missing().empty() || !reach.can_travel())
    throw std::runtime_error("a group's arguments do not fit on one machine");
  if (is_new) {
    BundleWriter out(flow_, values->second, false);
    out.put(reach);
    group.bytes = out.flush();
  }

  const std::string name = fmt::format("{}.tasks", serial);
  BundleWriter out(flow_, name, false);
  std::vector<BundledTask> list;
  for (const Task* const task : group.tasks)
    list.push_back({spec_in_group(task->spec), group.is_read[list.size()] ? 1U : 0U});
  ByteWriter record;
  record.put_all(list);
  out.put(record);
  for (const Task* const task : group.tasks) {
    out.put(*task->arguments, [&](const Cell& cell) {
      const auto maker = ties.maker_for(*task, &cell);
      return maker ? static_cast<std::uint32_t>(reach.values().size()) + *maker : reach.number_of(cell);
    });
  }
  group.bytes += out.flush();
  return {serial, name, values->second, group.tasks.front()->spec.team.share()};
}

bool Groups::has_enough_out(std::size_t times) const {
  const std::size_t machines =
      std::size_t{domain_.attempt.job_width} * domain_.logical_machines.machines_in({});
  const std::size_t count = times * out_.size();
  return count >= most_groups_out ||
         (count >= least_groups_out * machines && times * bytes_out_ >= domain_.budget.limit());
}

void Groups::on_quiet() {
  if (has_given_up_ || (!out_.empty() && !awaits_quiet())) return;
  planned_at_ = progress();
  if (has_enough_out(2)) return;
  const std::vector<Task*> withheld = unoffered_tasks();
  if (!knows_holders(withheld)) {
    planned_at_ = -1;
    return;
  }
  std::vector<Task*> ready = withheld;
  std::vector<Task*> own = take_shared_stages(ready, any_unclaimed(), sole_holder_);
  if (!keep_ready(ready, own)) {
    planned_at_ = -1;
    return;
  }
  gathering_ = {};
  std::vector<std::vector<Task*>> sets = tied_sets(ready);
  // What they wait for may come only once they have run.
  if (sets.empty() && out_.empty() && own.empty()) own = withheld;
  if (any_unclaimed()) return offer(std::move(sets), std::move(own));
  // A group that is alone is as good as the job. After a restore it may be the last of many, and under way.
  const bool is_alone = sets.size() == 1 && last_serial_ == 0 && domain_.attempt.number == 1;
  is_alone ? run_here(ready) : offer(std::move(sets), {});
  // This ends the quiet.
  if (!has_given_up_) run_here(own);
}

void Groups::offer(std::vector<std::vector<Task*>> sets, std::vector<Task*> own) {
  std::vector<GroupRequest> requests;
  std::map<std::vector<Cell*>, std::string> value_files;
  try {
    for (std::vector<Task*>& tasks : sets) {
      if (has_enough_out(1)) break;
      Group group{std::move(tasks)};
      requests.push_back(write(group, value_files));
      put_out(std::move(group));
    }
  } catch (const DamagedFile&) {
    has_given_up_ = true;  // only for this attempt, which the store ends
    return;
  } catch (const std::exception& problem) {
    return give_up(problem.what());
  }
  if (!own.empty()) {
    requests.emplace_back().serial = ++last_serial_;
    put_out({std::move(own)});
  }
  if (!requests.empty()) host_.offer_groups(requests);
}

void Groups::put_out(Group group) {
  tasks_out_ += group.tasks.size();
  bytes_out_ += group.bytes;
  for (Task* const task : group.tasks) unoffered_.erase(task);
  out_.emplace(last_serial_, std::move(group));
}

void Groups::make_way() {
  if (has_given_up_) return;
  const std::string_view why = "the rest of the job is short of memory";
  out_.empty() ? run_early(unoffered_tasks(), why) : give_up(why);
}

void Groups::run_early(std::span<Task* const> tasks, std::string_view why) {
  if (has_given_up_ || tasks.empty()) return;
  any_unclaimed() ? give_up(why) : run_here(tasks);
}

// To a checkpoint, as with a theft, each task ends here and is spawned anew.
void Groups::run_here(std::span<Task* const> tasks) {
  const Epoch epoch = follow_epoch();
  for (Task* const task : tasks) {
    unoffered_.erase(task);
    let_go_of(flow_, *task, epoch);
    domain_.withheld_tasks.fetch_sub(1);
    task->spec.flags &= ~TaskSpec::group;
    task->saved = {};
    route(flow_, *task);
    warm_or_keep_here(flow_, *task);
    flow_.submit(*task, epoch);
  }
}

// As a worker does, since this thread counts the groups' tasks.
Epoch Groups::follow_epoch() {
  if (const Epoch now = domain_.cut.epoch.load(); std::exchange(epoch_, now) != now)
    flow_.thread().finished_before_cut.set(flow_.thread().finished.get());
  return epoch_;
}

bool Groups::tend() {
  take_in();
  follow_epoch();
  try {
    for (; !results_.empty() && !has_given_up_; results_.pop_front()) open(results_.front());
  } catch (const std::exception& problem) {
    give_up(problem.what());
  }
  const std::size_t withheld = domain_.withheld_tasks.load();
  return std::exchange(last_withheld_, withheld) != withheld;
}

Groups::Group Groups::take_out(std::uint64_t serial) {
  Group group = std::move(out_.at(serial));
  out_.erase(serial);
  tasks_out_ -= group.tasks.size();
  bytes_out_ -= group.bytes;
  return group;
}

void Groups::open(const GroupResult& result) {
  if (result.file.empty()) {
    for (const std::uint64_t serial : result.serials) run_here(take_out(serial).tasks);
    return;
  }
  const Epoch epoch = follow_epoch();
  std::size_t wanted = 0;
  for (const std::uint64_t serial : result.serials)
    wanted += std::ranges::count(out_.at(serial).is_read, true);
  BundleReader in(flow_, result.file);
  ByteReader head = in.record();
  const auto bytes = head.get<std::uint64_t>();
  const Budget& budget = domain_.budget;
  if (bytes > slight_result_bytes * result.serials.size() &&
      budget.firm() + bytes > budget.limit() / results_share)
    throw std::runtime_error("the groups' results do not fit on one machine");
  const std::vector<Cell*> cells = in.values(epoch);
  const GroupAccount account = GroupAccount::decode(in.record());
  const std::span<Handle> outputs = cells.at(0)->value->handles();
  if (outputs.size() != wanted) throw Malformed("a result is of another group");

  for (const Cell* const cell : cells) {
    if (cell->value->failed) domain_.errors.note_returned(flow_, *cell->value, account.unread_failures);
  }
  host_.inherit_libraries(account.libraries);
  auto output = outputs.begin();
  for (const std::uint64_t serial : result.serials) {
    const Group group = take_out(serial);
    for (Task* const task : group.tasks) let_go_of(flow_, *task, epoch);
    for (std::size_t index = 0; Task* const task : group.tasks) {
      if (group.is_read[index++])
        flow_.set(*task->result, *ThreadContext::retain(*output++->cell->value), epoch, task->spec.priority);
      flow_.free_task(*task);
    }
    domain_.withheld_tasks.fetch_sub(group.tasks.size());
  }
  for (Cell* const cell : cells) flow_.release(*cell);
  flow_.thread().finished.add(static_cast<std::int64_t>(account.totals.tasks));
  flow_.thread().work_nanoseconds.add(account.totals.work.count());
  add_up(totals_, account.totals);
}

void Groups::add_to(Totals& totals) const { add_up(totals, totals_); }

void Groups::give_up(std::string_view why) {
  has_given_up_ = true;
  host_.groups_failed(why);
}

}  // namespace troth::runtime
