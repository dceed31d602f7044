// A job's rows in the account; see account.hpp.
#include <algorithm>
#include <numeric>

#include "keeper/coordinator/attempts/job.hpp"
#include "keeper/coordinator/machines/account.hpp"
#include "keeper/coordinator/stored_job.hpp"

namespace troth::keeper {

namespace {

// Of the largest machines that are up, as many as a job with --machines `most` may have.
std::uint64_t memory_of(const Fleet& fleet, std::size_t most, bool including_retiring) {
  std::vector<std::uint64_t> budgets;
  for (const Standing& machine : fleet) {
    if (machine.up && (including_retiring || !machine.retiring)) budgets.push_back(machine.memory_bytes);
  }
  std::ranges::sort(budgets, std::greater());
  if (most > 0) budgets.resize(std::min(most, budgets.size()));
  return std::reduce(budgets.begin(), budgets.end());
}

}  // namespace

std::vector<FileRow> Job::file_rows() const {
  using enum FileRow::Stage;
  std::vector<FileRow> rows;
  const FileRow::Stage of_inputs = accepted_ ? recorded : (writes_ > 0 ? being_recorded : tentative);
  if (inputs_ && keeps_inputs(saved_))
    rows.push_back({*inputs_, Need::Kind::inputs, of_inputs, machines_of(saved_.copies)});
  const auto add_result = [&](const Blob& blob, const std::vector<Copy>& copies) {
    const FileRow::Stage stage = ended() ? recorded : (record_.state == "done" ? being_recorded : tentative);
    rows.push_back(
        {result_->at(blob.hash), Need::Kind::result, stage, ended() ? machines_of(copies) : Names()});
  };
  if (const JobRecord& record = ended() ? saved_ : record_; result_) {
    add_result(record.result, record.copies);
    for (const KeptFile& segment : record.segments) add_result(segment.blobs.front(), segment.copies);
  }
  if (mailbox_) mailbox_->list_rows(rows);
  return rows;
}

std::set<std::string> Job::needed_of_slow(const std::set<std::string>& slow, const Fleet& fleet,
                                          std::size_t quick) const {
  const bool is_to_run = !has_ended(record_.state) && (current_ || !record_.held);
  if (is_to_run && (root_at_ || placement_.needs_slow(fleet, quick))) return slow;
  std::set<std::string> needed;
  const auto add = [&](const Names& machines) {
    std::ranges::copy_if(machines, std::inserter(needed, needed.end()),
                         [&](const std::string& name) { return slow.contains(name); });
  };
  if (current_ && !record_.submission.checkpoints) add(own_machines());
  const auto serves = [&](const std::string& name) {
    return !slow.contains(name) && leadership_.roster.is_up(name);
  };
  for (const FileRow& row : file_rows()) {
    if (std::ranges::none_of(row.holders, serves)) add(row.holders);
  }
  return needed;
}

void Job::list_needs(Account& account) {
  using enum Need::Kind;
  const std::string& id = record_.submission.id;
  // What nobody has been promised can be made or sent again, and so keeps no dead machine.
  const bool counts_tentative = account.parting() != Parting::forget;
  for (FileRow& row : file_rows()) {
    if (counts_tentative || row.stage != FileRow::Stage::tentative)
      row.replicator.list_need(account, {row.kind, id, std::move(row.holders)});
  }
  if (mailbox_ && counts_tentative) mailbox_->list_arriving(account);
  if (ended()) return;

  const Roster& roster = leadership_.roster;
  account.enter({group, id, crew_.machines()});
  if (current_) {
    if (const Names& machines = current_->order().machines; account.concerns(machines)) {
      account.enter({Need::Kind::attempt, id, machines,
                     can_move() ? "runs there until it has saved its work" : "runs there until it ends"});
    }
  } else if (account.parting() == Parting::retire && accepted_ && !is_too_old(record_)) {
    if (const Fleet fleet = roster.fleet();
        placement_.needs_retiring(fleet) && placement_.has_enough(fleet)) {
      account.enter({Need::Kind::attempt, id, placement_.candidates(fleet),
                     "cannot go on with the machines that stay"});
    } else if (const std::uint64_t left = memory_of(fleet, record_.submission.machines, false);
               left < std::min(shelter_.memory_bytes, memory_of(fleet, record_.submission.machines, true))) {
      account.enter({Need::Kind::attempt,
                     id,
                     {account.machines().begin(), account.machines().end()},
                     "has saved more than the machines that stay have memory for, and must run to try them"});
    }
  }

  // An attempt that restores has its checkpoint at hand, and makes the next. One that began from the root
  // leaves the checkpoint standing until then.
  const bool is_laid_out = current_ && current_->is_laid_out();
  const bool does_without =
      is_laid_out && !current_->restores() && record_.checkpoint.token != current_->order().token;
  const bool has_checkpoint = is_laid_out && !does_without && !account.concerns(current_->order().machines);
  if (record_.checkpoint.attempt == 0 || (has_checkpoint && account.parting() == Parting::forget)) return;
  Need whole{checkpoint, id, checkpointed_on_, waiting_};
  for (const JobRecord* const each : {&record_, &saved_})
    std::ranges::copy(each->checkpointed_on, std::back_inserter(whole.holders));
  std::erase_if(whole.holders, [&](const std::string& name) { return !account.machines().contains(name); });
  whole.is_being_checked =
      account.parting() == Parting::forget && !does_without && shelter_.version != roster.version();
  whole.may_spread = !current_ && shelter_.version != roster.version();
  whole.is_settled = writes_ == 0 && whole.holders.empty();
  // One that leaves may have been given parts that no record names, or be about to be.
  if (!has_checkpoint && !account.are_dead() && (current_ || shelter_.version != roster.version())) {
    std::ranges::copy(roster.leavers_with_stake(id), std::back_inserter(whole.holders));
    if (mover_) std::ranges::copy(mover_->charge().targets, std::back_inserter(whole.holders));
  }
  if (shelter_.holders.empty()) account.enter(whole);
  for (const Names& holders : shelter_.holders) {
    Need part = whole;
    std::ranges::copy(holders, std::back_inserter(part.holders));
    std::ranges::copy_if(holders, std::back_inserter(part.checked), [&](const std::string& name) {
      return roster.is_up(name) && roster.find(name)->report.member.boot == shelter_.boots.at(name);
    });
    account.enter(part);
  }
}

}  // namespace troth::keeper
