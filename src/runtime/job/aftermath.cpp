#include "runtime/job/aftermath.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/promise/directory.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t most_pieces_asked_for = 4096;

// An address takes two words.
bool asks_for_mute_tasks(const Words& question) { return question.size() == 1; }

// A value may arrive meanwhile and start tasks. The job is then not quiet, and the count is not used.
std::uint64_t count_mute_tasks(const Domain& domain) {
  std::uint64_t count = 0;
  domain.cells.each([&](const Cell& cell) {
    const Task* const task = cell.task_epoch.load(relaxed) != 0 ? racy_load(cell.producer) : nullptr;
    if (task == nullptr) return;
    const std::uint32_t kind = racy_load(task->spec.kind);
    if (kind == forward_kind || kind == receive_kind || (racy_load(task->spec.flags) & TaskSpec::unsure) != 0)
      ++count;
  });
  return count;
}

}  // namespace

std::uint64_t Aftermath::answer() const {
  if (asks_for_mute_tasks(question_)) return count_mute_tasks(domain_);
  return std::ranges::count_if(rows_in<Address>(question_), [this](const Address& piece) {
    const Cell* const cell = Directory::cell_at_home(domain_, piece);
    return cell != nullptr && cell->is_set();
  });
}

Words Aftermath::next_question(Parcel& result) {
  const std::span<Handle> pieces = result.handles();
  Words addresses;
  for (pieces_asked_ = pieces_set_;
       pieces_asked_ < pieces.size() && addresses.size() < 2 * most_pieces_asked_for; ++pieces_asked_) {
    const Cell* const piece = pieces[pieces_asked_].cell;
    if (piece != nullptr && !piece->is_set()) add_row(addresses, piece->address);
  }
  return addresses.empty() ? Words(1) : addresses;
}

bool Aftermath::needs_no_message(std::uint64_t answers, std::uint64_t unfinished_tasks) {
  if (asks_for_mute_tasks(question_)) return answers == unfinished_tasks;
  if (!question_.empty() && answers == question_.size() / 2) pieces_set_ = pieces_asked_;
  return false;
}

}  // namespace troth::runtime
