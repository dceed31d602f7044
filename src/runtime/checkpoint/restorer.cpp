#include "runtime/checkpoint/restorer.hpp"
#include "runtime/place/route.hpp"
#include "runtime/store/block_store.hpp"
#include "runtime/task/lingerers.hpp"

namespace troth::runtime {
namespace {

// A row of the table is a space or a logical machine, and ends in the domain that has it. Only a logical
// machine has nodes. A space's row is followed by a word of its shards. A binding follows `binding_row`.
constexpr std::uint64_t binding_row = UINT64_MAX;
std::uint64_t row_of(const Shards& shards, DomainIndex domain) { return shards.space << 32 | domain; }
std::uint64_t row_of(const Holding& held, DomainIndex domain) {
  return std::uint64_t{held.vacant} << 48 | std::uint64_t{held.logical} << 32 |
         std::uint64_t{held.nodes} << 16 | domain;
}
Holding holding_in(std::uint64_t row) {
  const auto field = [row](int shift) { return static_cast<std::uint16_t>(row >> shift); };
  return {.logical = field(32), .nodes = field(16), .vacant = field(48), .domain = field(0)};
}

}  // namespace

void Restorer::start(std::vector<PartToLoad> parts, std::function<void()> then) {
  then_ = std::move(then);
  restoring_ = true;
  claims_.begin();
  waves_.on(Inquiry::spaces, {.answer = [this] { return when_loaded(); }});
  waves_.on(Inquiry::claim, {.begin = [this](const Words& table) { learn(table); }});
  waves_.on(Inquiry::claimed, {[this](const Words& question) {
                                 if (question.at(0) == 0) return;
                                 messenger_.flush();
                                 claims_.claim_all();
                               },
                               [this] {
                                 return Answer{{messenger_.sent(), messenger_.received()}};
                               }});
  // These take long, so the question is first sent on.
  waves_.on(Inquiry::settle, {.begin = [this](const Words&) {
              messenger_.flush();
              claims_.settle();
              list_entries(loader_.loaded().tasks);
              list_entries(loader_.loaded().spread_tasks);
            }});
  waves_.on(Inquiry::begin, {.begin = [this](const Words&) {
              messenger_.flush();
              begin();
            }});

  claims_.forget_spaces();
  host_.in_background([this, parts = std::move(parts)] {
    load(parts);
    stage_.store(Stage::loaded);
  });
  if (domain_.index != 0) return;
  waves_.ask(Inquiry::spaces, {}, [this](const Answer& found) {
    restored_tasks_ = found.sums[0];
    waves_.ask(Inquiry::claim, found.items, [this](const Answer&) { wait_for_claims(true, std::nullopt); });
  });
}

void Restorer::load(const std::vector<PartToLoad>& parts) {
  try {
    loader_.read(parts);
    for (const Shards& shards : loader_.loaded().homes) claims_.assign(shards, domain_.index);
    loader_.rebuild();
  } catch (const DamagedFile& damage) {
    damage_ = damage;
  }
}

void Restorer::tend() {
  if (!restoring_ || stage_.load() != Stage::loaded || domain_.has_failed()) return;
  stage_.store(Stage::reported);
  if (damage_ && damage_->unreadable()) return host_.restore_unreadable(damage_->file(), damage_->what());
  if (damage_) return host_.restore_failed(damage_->file(), damage_->what());
  claims_.take(*loader_.loaded().cells);
  if (domain_.index == 0) conductor_.hold_root();
  for (const Address& address : std::exchange(loader_.loaded().wide, {})) claims_.widen(address);
}

std::optional<Answer> Restorer::when_loaded() {
  if (stage_.load() != Stage::reported || damage_) return std::nullopt;
  Answer answer{{archive_.inherited_tasks}};
  const DomainIndex own = domain_.index;
  for (const Shards& shards : loader_.loaded().homes)
    answer.items.insert(answer.items.end(), {row_of(shards, own), shards.bits});
  for (const Holding& held : loader_.loaded().logical_machines) answer.items.push_back(row_of(held, own));
  for (const Binding& binding : loader_.loaded().bindings)
    answer.items.insert(answer.items.end(), {binding_row, std::bit_cast<std::uint64_t>(binding)});
  return answer;
}

void Restorer::learn(const Words& table) {
  std::vector<Holding> holdings;
  std::vector<Binding> bindings;
  for (ByteReader in(std::as_bytes(std::span(table))); !in.rest().empty();) {
    const auto row = in.get<std::uint64_t>();
    if (row == binding_row) {
      bindings.push_back(in.get<Binding>());
    } else if (const Holding held = holding_in(row); held.nodes != 0) {
      holdings.push_back(held);
    } else {
      claims_.assign({row >> 32, in.get<std::uint64_t>()}, static_cast<DomainIndex>(row));
    }
  }
  if (!domain_.logical_machines.inherit(std::move(holdings))) return;
  for (const Binding& binding : bindings) domain_.bindings.decide(binding);
}

// A claim can cause another, so the counts must balance twice at the same number.
void Restorer::wait_for_claims(bool first, std::optional<std::uint64_t> balanced_at) {
  waves_.ask(Inquiry::claimed, {first ? 1U : 0U}, [this, balanced_at](const Answer& counts) {
    if (counts.sums[0] != counts.sums[1]) return wait_for_claims(false, std::nullopt);
    if (balanced_at != counts.sums[0]) return wait_for_claims(false, counts.sums[0]);
    waves_.ask(Inquiry::settle, {}, [this](const Answer&) { begin_everywhere(); });
  });
}

void Restorer::begin_everywhere() {
  waves_.ask(Inquiry::begin, {}, [this](const Answer&) {
    host_.restored(restored_tasks_);
    conductor_.start(restored_tasks_);
    then_();
  });
}

// Before any domain begins, or an ask could come too soon to find its entry.
void Restorer::list_entries(std::span<Task* const> tasks) {
  for (const Task* const task : tasks) {
    if (task->spec.duty() != Duty::entry) continue;
    Parcel& entry = *task->arguments;
    if (is_cold(entry) && BlockStore(context_).pin(entry)) context_.release(entry);
    domain_.memos.add(context_, entry);
  }
}

void Restorer::begin() {
  claims_.end();
  RestoredCells& cells = *std::exchange(loader_.loaded().cells, nullptr);
  host_.in_parallel(cells.runs(), [&](std::size_t run) {
    ThreadContext own(domain_);
    cells.release(own, run);
  });
  cells.destroy(context_);
  // Or new tasks would be given ranks, and wait behind these whatever their priorities.
  const auto has_priority = [](const Task* task) { return task->spec.shows_priorities(); };
  if (std::ranges::any_of(loader_.loaded().tasks, has_priority) ||
      std::ranges::any_of(loader_.loaded().spread_tasks, has_priority)) {
    domain_.peer_loads.note_priority();
    // All ask for their inputs at once, which fills the links for seconds.
    if (!domain_.alone())
      std::ranges::stable_sort(loader_.loaded().tasks, {},
                               [](const Task* task) { return task->spec.priority; });
  }
  for (Task* const task : std::exchange(loader_.loaded().tasks, {})) {
    if (task->coroutine != nullptr) {
      context_.resume_replayed(*task);
    } else {
      route(context_, *task);
      submit(*task);
    }
  }
  // Their part was shared out since no one domain had room for it, and their places may all have one heir.
  for (Task* const task : std::exchange(loader_.loaded().spread_tasks, {})) {
    route(context_, *task);
    if (!is_for_root_domain(domain_, task->spec) &&
        std::exchange(task->start_domain, domain_.index) != domain_.index)
      task->node = any_node;
    submit(*task);
  }
  restoring_ = false;
}

void Restorer::submit(Task& task) {
  // Replaying its parent has made that the promise's holder, which diagnoses would then name.
  for (const Handle& handle : task.arguments->handles()) {
    if (handle.role == Role::promise && handle.cell != nullptr) task.hold(*handle.cell->origin);
  }
  steer_to_lingerer(domain_, task);
  warm_or_keep_here(context_, task);
  if (task.spec.duty() == Duty::entry && task.start_domain != domain_.index)
    domain_.memos.remove(context_, *task.arguments);
  context_.submit(task, domain_.cut.epoch.load());
}

}  // namespace troth::runtime
