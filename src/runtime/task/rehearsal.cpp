#include "runtime/task/rehearsal.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/task/saved_segment.hpp"

namespace troth::runtime {

// Its cells are in no table, and are never set.
class Rehearsal::Props final : public Resolver {
 public:
  Props(ThreadContext& context, std::span<const NamedBlock> blocks) : context_(context), blocks_(blocks) {}
  ~Props() override {
    for (auto& [address, cell] : cells_) context_.free_origin(cell);
  }
  Props(const Props&) = delete;
  Props& operator=(const Props&) = delete;

  Cell& cell(const Address& address) override {
    Cell& cell = cells_[hash_of(address)];
    cell.references.store(linked_bit / 2, relaxed);
    return cell;
  }
  Block& block(const BlockName& name) override {
    return *ThreadContext::retain(*std::ranges::lower_bound(blocks_, name, {}, &NamedBlock::name)->block);
  }
  // It must not take memory that the job's own tasks need, nor keep any while it waits.
  void make_room(std::size_t bytes) override {
    const Budget& budget = context_.domain().budget;
    taken_bytes_ += bytes;
    if (taken_bytes_ <= room_in(budget) || budget.firm() + budget.reserved() + bytes <= budget.limit() / 4)
      return;
    lacked_room_ = true;
    throw std::bad_alloc();
  }
  [[nodiscard]] bool lacked_room() const { return lacked_room_; }

 private:
  ThreadContext& context_;
  const std::span<const NamedBlock> blocks_;
  std::map<std::uint64_t, Cell> cells_;
  std::size_t taken_bytes_ = 0;  // though it may have freed some
  bool lacked_room_ = false;
};

std::size_t Rehearsal::room_in(const Budget& budget) {
  return (budget.limit() - std::min(budget.limit(), budget.firm() + budget.reserved())) / 8;
}

bool Rehearsal::write_script(ThreadContext& context, ByteWriter& out, const Bookmark& mark,
                             std::size_t most_bytes) {
  Task& task = *mark.task;
  ByteWriter events;
  std::map<BlockName, Block*> blocks;
  const auto add_block = [&](Block& block) { blocks.emplace(context.name_of(block), &block); };
  const auto add_value = [&](Parcel& value) {
    write_event(context, events, History::Event::value, value);
    visit_named_blocks(value, add_block);
  };
  if (mark.is_resumed) {
    const History& history = task.coroutine->history;
    if (!history.spills().empty()) return false;
    events.append(history.events.items());
    for (Block* const block : history.blocks()) add_block(*block);
  } else {
    add_value(*SavedSegment(context, mark, false).task().arguments);
    for (Parcel* const input : task.inputs()) add_value(*input);
  }
  std::size_t bytes = events.size();
  for (const auto& [name, block] : blocks) bytes += block->size;
  if (bytes > most_bytes) return false;
  out.put(task.spec);
  out.put_all(events.bytes());
  for (const auto& [name, block] : blocks) {
    out.put(name);
    out.put_all(Bytes(block->data(), block->size));
  }
  return true;
}

Rehearsal& Rehearsal::start(ThreadContext& context, ByteReader& script, std::uint32_t worker) {
  Rehearsal& rehearsal = *context.create<Rehearsal>();
  rehearsal.spec_ = script.get<TaskSpec>();
  if (rehearsal.spec_.kind >= task_kinds().size())
    throw Malformed("a rehearsal is of an unknown kind of task");
  const Bytes events = script.take(script.get<std::uint64_t>());
  std::ranges::copy(events, rehearsal.script_.events.extend(context, events.size()));
  while (!script.rest().empty()) {
    const auto name = script.get<BlockName>();
    const Bytes contents = script.take(script.get<std::uint64_t>());
    Block* const block = context.new_block(contents.size());
    std::ranges::copy(contents, block->data());
    *rehearsal.blocks_.extend(context) = {name, block};
  }
  rehearsal.send_to(context, worker);
  return rehearsal;
}

void Rehearsal::run_on(Worker& worker) {
  bool finished = false;
  {
    Props props(worker, blocks_.items());
    finished = worker.rehearse(spec_, script_, props, props.cell(root_address)) && !props.lacked_room();
  }
  for (const NamedBlock& named : blocks_.items()) worker.release(*named.block);
  blocks_.free(worker);
  script_.events.free(worker);
  worker.trim();
  outcome_.store(finished ? Outcome::finished : Outcome::failed);
  worker.domain().signals.wake_agent();
}

}  // namespace troth::runtime
