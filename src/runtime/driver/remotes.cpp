#include "runtime/driver/remotes.hpp"

#include <fmt/format.h>

#include "runtime/domain/names.hpp"
#include "runtime/task/cut.hpp"

namespace troth::runtime {

Remotes::Remotes(Worker& context, bool is_restored) : context_(context), domain_(context.domain()) {
  caller_.spec.kind = entry_kind;
  if (!is_restored) commit();
}

void Remotes::collect() {
  DriverSide& side = domain_.driver;
  const std::lock_guard hold(side.lock);
  for (Task* const name : side.new_names.items())
    names_[ByteReader({name->arguments->body, name->arguments->body_bytes}).get<State>().id] = name;
  side.new_names.truncate(0);
}

bool Remotes::is_complete() {
  collect();
  if (!names_.contains(0)) return false;
  std::memcpy(&state_, names_[0]->arguments->body, sizeof state_);
  positions_[0] = state_.position;
  return names_.size() == state_.names + 1;
}

std::uint64_t Remotes::position_at(Epoch epoch) {
  positions_.erase(positions_.begin(), std::prev(positions_.upper_bound(epoch)));
  return positions_.begin()->second;
}

void Remotes::add_name(const State& state, Cell* value) {
  Parcel& arguments = *context_.new_parcel({.handles = 1, .body_bytes = sizeof state});
  arguments.handles()[0] = {value, Role::future};
  std::memcpy(arguments.body, &state, sizeof state);
  Task& name = context_.new_task(TaskSpec{.name = state.id}.on_duty(Duty::name), arguments);
  name.result = &context_.new_cell(domain_.index, 1);
  context_.admit(name, domain_.cut.epoch.load());
  collect();
}

void Remotes::drop_name(std::uint64_t id) {
  const auto found = names_.find(id);
  if (found == names_.end()) return;
  context_.thread().unfinished.add(1);  // since it was not counted
  let_go_of(context_, *found->second, domain_.cut.epoch.load());
  context_.free_task(*found->second);
  names_.erase(found);
}

void Remotes::drop_all() {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, name] : names_) ids.push_back(id);
  for (const std::uint64_t id : ids) drop_name(id);
}

Cell& Remotes::find(std::uint64_t id) {
  if (const auto found = names_.find(id); found != names_.end()) {
    Cell& value = *found->second->arguments->handles()[0].cell;
    ThreadContext::retain(value);
    return value;
  }
  Cell& lost = context_.new_cell(domain_.index, 1);
  const std::string why =
      fmt::format("{}promise #{:016x} (the result of the driver's call number {})", lost_remote_error,
                  child_name(name_of_caller(id), static_cast<std::uint32_t>(id)), id);
  context_.set(lost, *context_.new_failure(why), domain_.cut.epoch.load(), 0);
  return lost;
}

Address Remotes::call(Arrival& arrival) {
  const Frame& frame = arrival.frame;
  std::ranges::transform(arrival.handles, arrival.parcel->handles().begin(), [this](const NamedHandle& each) {
    return Handle{each.id != 0 ? &find(each.id) : nullptr, each.role, each.is_small[0] != 0};
  });
  caller_.spec.name = name_of_caller(frame.id);
  Cell* const result = context_.spawn_for_driver(
      caller_, static_cast<std::uint32_t>(frame.id), std::exchange(is_new_segment_, false), frame.kind,
      *std::exchange(arrival.parcel, nullptr), arrival.wishes, line_of(frame.site));
  add_name({.id = frame.id}, result);
  return result->address;
}

Address Remotes::apply(Arrival& arrival) {
  const Frame& frame = arrival.frame;
  ++state_.position;
  if (frame.type == Frame::Type::call) return call(arrival);
  if (frame.type == Frame::Type::release) drop_name(frame.id);
  // What is left of an older past might be computed again, with nothing to compare it with.
  if (frame.type == Frame::Type::skip || frame.type == Frame::Type::close) drop_all();
  if (frame.type == Frame::Type::skip) state_.position = frame.number;
  if (frame.type == Frame::Type::close) is_closed_ = true;
  return {};
}

void Remotes::commit() {
  if (is_closed_ || !domain_.attempt.checkpoints) return;
  drop_name(0);
  state_.names = names_.size();
  add_name(state_, nullptr);
  positions_[domain_.cut.epoch.load()] = state_.position;
}

}  // namespace troth::runtime
