#include "keeper/node/attempt.hpp"

#include <fmt/format.h>

#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/linux.hpp"
#include "base/text.hpp"
#include "control/job_environment.hpp"
#include "control/policy.hpp"
#include "control/process.hpp"
#include "control/program_version.hpp"
#include "folder/leftovers.hpp"
#include "folder/result_file.hpp"
#include "keeper/machine/starvation.hpp"
#include "launch/backtrace.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

// A stopped or killed node is seen far sooner. This catches an agent that hangs.
constexpr Duration node_patience = 60s;
constexpr Duration unreachable_repeat_gap = 5s;
constexpr Duration slow_node_patience = 30s;
constexpr std::size_t relay_fan_out = 4;
constexpr std::uint64_t full_disk_bytes = 1 << 20;
constexpr std::size_t spare_partners = 2;
constexpr std::size_t max_verdict_bytes = 16384;
constexpr std::size_t max_inline_text_bytes = 1024;

// The chosen partners, and then a few to fall back on.
Names partners_of(const Order& order, std::size_t position, std::vector<std::uint32_t> chosen,
                  const Attempt::Addresses& address_of) {
  const std::size_t count = order.machines.size();
  const std::size_t most = std::min(chosen.size() + spare_partners, count - 1);
  for (std::size_t step = 1; chosen.size() < most; ++step) {
    const auto other = static_cast<std::uint32_t>((chosen.front() + step) % count);
    if (other != position && std::ranges::count(chosen, other) == 0) chosen.push_back(other);
  }
  Names partners;
  for (const std::uint32_t other : chosen) partners.push_back(address_of(order.machines[other]));
  return partners;
}

std::string checked_text(const fs::path& file, const Json& done) {
  std::string text = read_whole_file(file);
  Checksum checksum;
  checksum.add(text);
  if (checksum.blob().hash != done.at("text_blob").get<Blob>().hash)
    throw std::runtime_error(file.string() + " changed on the disk after it was written");
  return text;
}

bool outranks(const Verdict& verdict, const Verdict& other) {
  return verdict.trouble != Trouble::none &&
         (other.trouble == Trouble::none || verdict.trouble < other.trouble);
}

// What no second try on this machine can cure counts against the job, if it happens on the others too.
Verdict verdict_on_start(const std::system_error& error) {
  const std::error_code code = error.code();
  if (code == std::errc::permission_denied)
    return {Trouble::no_start, fmt::format("{}; is the keeper's folder mounted noexec?", error.what())};
  if (code == std::errc::too_many_files_open)
    return {Trouble::no_start, fmt::format("{}; raise the keeper's ulimit -n", error.what())};
  const bool programs_fault = code == std::errc::executable_format_error ||
                              code == std::errc::no_such_file_or_directory ||
                              code == std::errc::argument_list_too_long;
  return {programs_fault ? Trouble::no_start : Trouble::unfit, error.what()};
}

Verdict verdict_on_child(const Json& message, bool has_notice) {
  if (message.at("for_memory"))
    return {Trouble::exited,
            "a task's child process failed, and the kernel had killed a process for lack of memory"};
  const std::string promise = message.at("promise");
  const std::string text =
      fmt::format("a child process was killed by SIG{}{}", signal_name(message.at("signal")),
                  promise.empty() ? "" : ", in the task of " + promise);
  // Notice often goes to every process of a machine.
  if (has_notice) return {Trouble::exited, text, signalled};
  return {Trouble::exited, text + "; " + launch::advice_on_killed_child,
          std::string(child_of) + message.at("task").get<std::string>()};
}

// A catalog has a deleted hash for good. If it went back again, it would release a later result with that
// one.
Blob outlive_deletions(Machine& machine, Blob result) {
  Names deleted;
  run_logged([&] { deleted = read_deletions(machine.dir() / deletions_file).old_results; });
  while (std::ranges::count(deleted, result.hash) > 0) {
    const std::optional<fs::path> head = machine.blobs.find(result);
    const Blob other = machine.blobs.add([&](const Sink& sink) {
      if (!head || repack_result(*head, sink).hash != result.hash)
        throw std::runtime_error("it changed on the disk after it was written");
    });
    machine.blobs.drop_cached(std::exchange(result, other));
  }
  return result;
}

}  // namespace

Attempt::Attempt(Machine& machine, Order order, std::size_t position, const Addresses& address_of,
                 Events events)
    : machine_(machine),
      order_(std::move(order)),
      position_(position),
      address_of_(address_of),
      events_(std::move(events)),
      lifetime_(machine.loop),

      sampler_(lifetime_.bind([this](const Verdict& verdict) { complain(verdict); })),
      share_{.token = order_.token},
      checkpoint_{.attempt = order_.attempt} {
  Suppliers suppliers{
      position == 0 ? order_.relay : address_of(order_.machines[(position - 1) / relay_fan_out]),
      order_.holders, order_.whereabouts,
      lifetime_.bind([this](const Verdict& verdict) { complain(verdict); })};
  std::ranges::transform(suppliers.holders, suppliers.holders.begin(), address_of);
  for (auto& [hash, holders] : suppliers.whereabouts.holders)
    std::ranges::transform(holders, holders.begin(), address_of);
  const bool working = position < order_.working;
  // The janitor keeps the board's order, so this cannot come after a later attempt's, or after the job's end.
  machine.janitor.post([&machine, order = order_, working, suppliers, over = over_,
                        then = lifetime_.bind([this](auto prepared) { on_prepared(std::move(prepared)); })] {
    if (*over) return;
    // Whoever lets go of the folder last deletes it.
    const auto release = [&machine, job = order.submission.id, token = order.token](Prepared* prepared) {
      machine.janitor.post([&machine, job, token] { machine.checkpoints.end_attempt(job, token); });
      for (const std::string& hash : prepared->segments)
        machine.janitor.post([&machine, hash] { machine.blobs.drop_cached({hash}); });
      machine.janitor.post([folder = std::unique_ptr<Prepared>(prepared)->folder] { discard(folder); });
    };
    const std::shared_ptr<Prepared> prepared(new Prepared(take_stock(machine, order, working)), release);
    if (!working || prepared->verdict.trouble != Trouble::none) return then(prepared);
    in_background([&machine, order, suppliers, over, prepared, then] {
      fetch_files(machine, order.submission, suppliers, *over, *prepared);
      then(prepared);
    });
  });
}

Attempt::~Attempt() {
  *over_ = true;
  while (!questions_.empty()) close_question(questions_.begin()->first);
}

void Attempt::on_prepared(std::shared_ptr<Prepared> prepared) {
  prepared_ = std::move(prepared);
  if (prepared_->verdict.trouble != Trouble::none) return complain(prepared_->verdict);
  for (const Listener& listener : prepared_->listeners) {
    share_.domains.push_back({Endpoint{machine_.advertised_host, listener.port}.text(), machine_.self.name,
                              machine_.shape.nodes / machine_.shape.domains, machine_.shape.workers});
    if (events_.lingerers != nullptr)
      share_.domains.back().lingerers = events_.lingerers->list(share_.domains.size() - 1);
  }
  share_.committed = held_of(order_.restore);
  share_.young = held_of(order_.young);
  share_.pending = held_of(order_.pending);
  share_.senders = prepared_->senders;
  share_.domain_memory_bytes = machine_.shape.domain_memory_bytes;
  share_.prepared = true;
  events_.on_share();
}

void Attempt::follow_layout(const Json& packed) {
  if (!share_.prepared || layout_.attempt != 0 || packed.at("attempt") != order_.attempt) return;
  choose_cut(packed);
  if (events_.lingerers != nullptr && !layout_.restore.empty())
    events_.lingerers->note_cut(Layout::cut_of(order_, layout_.origin));
  for (const DomainSlot& slot : slots_in(layout_, machine_)) domains_.push_back({.slot = slot});
  const std::vector<std::uint32_t>& partners = layout_.partners.at(position_);
  CheckpointCopier::Charge charge{order_.submission.id, order_.attempt,
                                  order_.token,         partners_of(order_, position_, partners, address_of_),
                                  partners.size(),      domains_.size()};
  // A group's cuts wait for its repair, which holds up no other group.
  if (order_.bundles.empty())
    charge.on_caught_up = lifetime_.bind([this](std::int64_t epoch) {
      if (young_epochs_.erase(epoch) > 0) events_.on_checkpoint();
    });
  copier_.emplace(machine_, std::move(charge));
  fetch_shared_parts();
}

void Attempt::start_domains() {
  for (const SavedPart& part : prepared_->parts) latest_->include(part.moment);
  const auto launcher = std::make_shared<Launcher>(machine_, order_, layout_, prepared_);
  for (std::size_t local = 0; local < domains_.size(); ++local) start_domain(launcher, local);
}

void Attempt::start_domain(const std::shared_ptr<Launcher>& launcher, std::size_t local) {
  const auto hand_over = [this, &machine = machine_, over = over_,
                          local](const std::shared_ptr<Started>& started) {
    if (!*over) return adopt(local, std::move(*started));
    const DomainProcess unwanted(machine.loop, machine.groups, std::move(*started), {});
  };
  SerialQueue& spawner = machine_.spawners.at(local % machine_.spawners.size());
  spawner.post([&loop = machine_.loop, launcher, local, slot = domains_[local].slot, over = over_, hand_over,
                fail = lifetime_.bind([this](const Verdict& verdict) { complain(verdict); })] {
    if (*over) return;
    try {
      loop.post([hand_over, started = std::make_shared<Started>(launcher->start(local, slot))] {
        hand_over(started);
      });
    } catch (const std::system_error& error) {
      fail(verdict_on_start(error));
    }
  });
}

void Attempt::adopt(std::size_t local, Started started) {
  Domain& domain = domains_[local];
  DomainProcess::Events events{
      .on_message =
          [this, &domain](const Json& message) {
            try {
              on_message(domain, message);
            } catch (const std::exception& error) {
              complain({Trouble::exited, fmt::format("node {} sent a malformed message: {}",
                                                     domain.slot.first_node, error.what())});
            }
          },
      .on_exit = [this, &domain](int status) { on_exit(domain, status); }};
  sampler_.add_domain({started.pid}, domain.slot.first_node);
  domain.process =
      std::make_unique<DomainProcess>(machine_.loop, machine_.groups, std::move(started), std::move(events));
  if (signal_.finishing) domain.process.reset();
}

void Attempt::follow(const Signal& signal) {
  if (signal.attempt != order_.attempt) return;
  const Signal before = std::exchange(signal_, signal);
  if (signal.newest_cut() != before.newest_cut()) committed_at_ = now();
  if (!domains_.empty() && domains_.front().slot.domain == 0 && domains_.front().process) {
    const DomainProcess& root = *domains_.front().process;
    if (signal.started != before.started || signal.seconds_between_losses != before.seconds_between_losses) {
      root.send({{"type", "outlook"},
                 {"seconds_between_losses", signal.seconds_between_losses},
                 {"bookkeeping_seconds", bookkeeping_seconds(order_.submission, *prepared_)}});
    }
    if (signal.committed != before.committed && signal.committed.attempt == order_.attempt)
      root.send({{"type", "committed"}, {"epoch", signal.committed.epoch}});
    if (order_.submission.driven && signal.started && !door_)
      door_.emplace(machine_, order_.token, layout_.key);
    if (door_ && signal.committed != before.committed && signal.committed.attempt == order_.attempt)
      root.send({{"type", "synced"}, {"epoch", signal.committed.epoch}});
    if (signal.young != before.young && signal.young.attempt == order_.attempt)
      root.send({{"type", "young"}, {"epoch", signal.young.epoch}});
    if (signal.abandoned_epoch != before.abandoned_epoch) {
      root.send({{"type", "abandoned"}, {"epoch", signal.abandoned_epoch}});
    }
  }
  if (copier_) copier_->follow(signal);
  if (signal.paused != before.paused) {
    for (const Domain& domain : domains_) {
      if (domain.process) domain.process->send({{"type", signal.paused ? "pause" : "go_on"}});
    }
  }
  if (signal.failing && !before.failing) {
    audit(Occasion::failure, [this] {
      share_.audited = true;
      events_.on_share();
    });
  }
  if (signal.finishing && !before.finishing) finish();
}

std::vector<Lingerers::Remains> Attempt::take_remains() {
  std::vector<Lingerers::Remains> all;
  if (!order_.submission.checkpoints || signal_.finishing || done_ || spoiled() ||
      share_.verdict.trouble == Trouble::stalled)
    return all;
  for (std::size_t local = 0; local < domains_.size(); ++local) {
    Domain& domain = domains_[local];
    if (!domain.process || !domain.started || domain.exited || domain.is_refused) continue;
    all.push_back({order_.attempt, local, std::move(domain.process), domain.pids, share_.identity, prepared_,
                   auditor(Occasion::checkpoint)});
  }
  return all;
}

void Attempt::tell_of_lingerers() {
  for (std::size_t local = 0; local < domains_.size(); ++local) {
    Domain& domain = domains_[local];
    if (!domain.process || !domain.started || share_.domains[local].lingerers.empty()) continue;
    const launch::LingererNews news = events_.lingerers->news(local, share_.identity);
    if (std::exchange(domain.news, news) == news) continue;
    Json message = news;
    message["type"] = "lingerers";
    domain.process->send(message);
  }
}

void Attempt::tell_root(const Json& message) const {
  if (!domains_.empty() && domains_.front().process) domains_.front().process->send(message);
}

void Attempt::finish() {
  sampler_.finish(lifetime_.bind([this](const Usage& usage) {
    share_.usage = usage;
    share_.pids.clear();
    // Only the root's machine has a result, and only in a job's own attempt.
    const bool has_root = !share_.result.hash.empty();
    if (has_root) let_main_go_on();
    for (Domain& domain : domains_) domain.process.reset();
    if (!has_root) conclude({});
  }));
}

void Attempt::let_main_go_on() {
  Domain& root = domains_.front();
  if (root.exited) return conclude({Trouble::exited, "the program ended before troth::run had returned"});
  if (root.is_refused) return conclude({Trouble::exited, launch::second_run_error});  // since its `done`
  share_.pids = {root.pids.front()};
  share_.is_in_main = true;
  const auto on_end = [this](const Verdict& verdict) {
    share_.pids.clear();
    share_.is_in_main = false;
    if (std::error_code ignored; fs::exists(prepared_->folder / launch::unlinked_mark, ignored))
      return conclude({Trouble::failed, launch::unlinked_error});
    const Verdict of_input = prepared_->input.verdict();
    conclude(of_input.trouble != Trouble::none ? of_input : unless_disk_is_full(verdict));
  };
  root_exit_.emplace(machine_.loop, machine_.groups, std::move(root.process), root.pids,
                     RootExit::Events{[this] { return prepared_->output->last_line(0); }, on_end});
  events_.on_share();
}

// The kernel reads a program's pages from the disk as it runs, so the program is checked again at the end.
void Attempt::conclude(const Verdict& of_exit) {
  audit(Occasion::result, [this, of_exit] {
    report(of_exit);
    share_.measured = true;
    events_.on_share();
  });
}

Verdict Attempt::unless_disk_is_full(Verdict verdict) const {
  std::error_code ignored;
  if (verdict.trouble == Trouble::none || fs::space(machine_.dir(), ignored).available >= full_disk_bytes)
    return verdict;
  return {Trouble::unfit, "the disk is full, and " + verdict.text};
}

void Attempt::on_message(Domain& domain, const Json& message) {
  domain.quiet_ticks = 0;
  if (domain.is_refused) return;
  const std::string type = message.at("type");
  if (root_exit_ && type == "child_killed") {
    root_exit_->end(verdict_on_child(message, machine_.groups.has_notice()));
  } else if (root_exit_) {
    root_exit_->on_message(message);
  } else if (salvage_) {
    if (type == "salvaged") on_salvaged(domain, message);
  } else if (Verdict verdict = prepared_->input.verdict(); verdict.trouble != Trouble::none) {
    complain(std::move(verdict));
  } else if (type == "started") {
    on_started(domain, message);
  } else if (type == "progress") {
    domain.progress = message;
    domain.progress.attempt = order_.attempt;
    domain.activity.note(message, now());
    domain.progress.task_rate = domain.activity.task_rate();
    if (events_.lingerers != nullptr) events_.lingerers->note_taken(order_.attempt, message);
  } else if (type == "checkpoint_file") {
    on_checkpoint_file(message);
  } else if (type == "checkpoint") {
    on_checkpoint(domain, message);
  } else if (type == "checkpoint_failed") {
    on_failed_cut(message.at("epoch"), message.at("error"));
  } else if (type == "paused") {
    checkpoint_.final_epoch = message.at("epoch");
  } else if (type == "restored") {
    share_.restored_tasks = message.at("tasks");
    events_.on_share();
  } else if (type == "restore_failed") {
    on_restore_failed(domain, message);
  } else if (type == "unreachable") {
    on_unreachable(domain, message.at("domain"));
  } else if (type == "crashed") {
    on_crashed(domain, message);
  } else if (type == "child_killed") {
    complain(verdict_on_child(message, machine_.groups.has_notice()));
  } else if (type == "failed") {
    const std::string error = message.at("error");
    const Trouble own = message.value("no_memory", false) ? Trouble::no_memory : Trouble::failed;
    complain(
        {domain.started ? own : Trouble::no_start, error, message.value("no_disk", false) ? "disk" : ""});
  } else if (type == "unwritten") {
    complain({Trouble::unfit, "cannot write the result: " + message.at("error").get<std::string>()});
  } else if (type == "value_lost") {
    complain({Trouble::unfit, message.at("error")});
  } else if (type == "diverged") {
    complain({Trouble::bad_part, message.at("error"), whole_checkpoint});
  } else if (type == "groups_failed") {
    complain({Trouble::ungrouped, message.at("error")});
  } else if (type == "groups" || (type == "done" && !order_.bundles.empty())) {
    domain.progress.parts.include(message.value("parts", launch::PartProgress()));
    on_groups(message);
  } else if (type == "done") {
    on_done(message);
  } else if (type == "mail") {
    on_mail(domain, message);
  } else if (type == "answer") {
    on_answer(domain, message);
  }
}

// A group's result is audited as a job's is.
void Attempt::on_groups(const Json& message) {
  const fs::path folder = prepared_->folder / "result";
  if (!order_.bundles.empty()) return events_.on_groups(message, folder);
  clear_to_leave([this, requests = message.at("requests"), folder](const launch::LibraryCopies& libraries) {
    events_.on_groups({{"requests", requests}, {"libraries", libraries}}, folder);
  });
}

void Attempt::on_mail(const Domain& domain, const Json& message) {
  const auto tell = [this](std::uint32_t index, const Json& answer) {
    const Domain& asker = domains_.at(index - domains_.front().slot.domain);
    if (asker.process) asker.process->send(answer);
  };
  if (!mail_) {
    mail_.emplace(machine_,
                  MailCarrier::Charge{job_of(order_.submission.id), order_.life, share_.identity, prepared_,
                                      over_, latest_},
                  AttemptMail::Events{tell, std::bind_front(&Attempt::complain, this),
                                      std::bind_front(&Attempt::clear_to_leave, this)});
  }
  if (!spoiled()) mail_->take(domain.slot.domain, message.at("requests"));
}

void Attempt::on_crashed(const Domain& domain, const Json& message) {
  const std::uint32_t node = message.value("node", domain.slot.first_node);
  const int signal = message.at("signal");
  const std::string fate = signal == 0
                               ? fmt::format("called exit({})", message.value("status", 0))
                               : fmt::format("died of signal {} (SIG{})", signal, signal_name(signal));
  // A failed assertion says why just before it aborts, and a library before it exits.
  const std::string output = signal == SIGABRT || signal == 0 ? prepared_->output->last_line(node) : "";
  complain(
      {Trouble::crashed,
       fmt::format("{} cannot be set: its task {} on node {} of {}{}{}\nbacktrace:{}",
                   message.value("promise", ""), fate, node, machine_.self.name, message.value("remark", ""),
                   output.empty() ? "" : "\nits node's last output: " + output,
                   launch::readable_backtrace(message.value("backtrace", ""))),
       message.value("task", "")});
}

void Attempt::on_started(Domain& domain, const Json& message) {
  if (message.value("protocol", 0) != launch::protocol) {
    domain.is_refused = true;
    return complain({Trouble::failed, describe_other_version(order_.submission.command.front())});
  }
  // A script has started another program. That may be only because the first was killed, so it tries again.
  domain.is_refused = domain.started;
  if (domain.is_refused) return complain({Trouble::exited, launch::second_run_error});
  domain.started = true;
  domain.pids = message.at("pids").get<std::vector<int>>();
  sampler_.add_domain(domain.pids, domain.slot.first_node);
  if (domain.pids.size() < domain.slot.nodes) {
    machine_.janitor.post([output = prepared_->output, slot = domain.slot] {
      output->widen(slot.first_node, slot.first_node + slot.nodes - 1);
    });
  }
  const std::string identity = to_text(message.at("identity"));
  if (share_.identity.empty()) share_.identity = identity;
  if (identity != share_.identity) {
    return complain(
        {Trouble::no_start, fmt::format("the nodes of {} differ in build or arithmetic: {} and {}",
                                        machine_.self.name, share_.identity, identity)});
  }
  tell_of_lingerers();
  if (!std::ranges::all_of(domains_, &Domain::started)) return;
  for (const Domain& each : domains_)
    share_.pids.insert(share_.pids.end(), each.pids.begin(), each.pids.end());
  share_.started = true;
  events_.on_share();
  repair();
}

// A node repeats this every few seconds. Once proves little: the other may be starting, or short of a core.
// Among many machines some node is often held up for seconds, and its keeper tells that from a broken link.
void Attempt::on_unreachable(Domain& domain, std::uint32_t other) {
  if (!signal_.started) return;
  const std::string machine = layout_.domains.at(other).machine;
  const Inquiry& inquiry = inquiries_[machine];
  auto& [first, last] = domain.unanswered[other];
  const Instant before = std::exchange(last, now());
  if (last > before + unreachable_repeat_gap || inquiry.starved_at >= first) first = last;
  if (inquiry.is_pending) return;
  const bool is_slow = allowance_for(order_.machines.size()) > 0s && !inquiry.has_failed;
  if (machine == machine_.self.name && last > first + node_patience) {
    complain({Trouble::stalled, "its nodes do not answer each other"});
  } else if (machine != machine_.self.name && last > first + (is_slow ? slow_node_patience : 0s)) {
    complain({Trouble::unreachable, "its nodes cannot reach " + machine, machine});
  } else {
    inquire(machine);
  }
}

// Silence proves nothing while either end waits for a core. A job that a broken link holds up soon has no
// thread that does.
void Attempt::inquire(const std::string& other) {
  inquiries_[other].is_pending = true;
  const auto conclude = [this, other](bool has_failed, bool is_starved) {
    if (is_starved)
      log_line(fmt::format("the nodes of {} are late, since they or ours wait for cores", other));
    inquiries_[other] = {false, has_failed, is_starved ? now() : Instant()};
  };
  lifetime_.offload(
      [&machine = machine_, address = address_of_(other),
       timeout = 2s + allowance_for(order_.machines.size())] {
        return is_any_starved(machine.groups.leaders()) ||
               Connection(machine.tls, address, timeout).call("starved", Json::object()).at("starved") ==
                   true;
      },
      std::bind_front(conclude, false), [conclude](const std::string&) { conclude(true, false); });
}

void Attempt::on_done(const Json& message) {
  done_ = true;
  if (const Json spread = message.value("spread", Json()); !spread.is_null()) {
    for (const Json& segment : spread.at("segments"))
      share_.segments.emplace_back(segment, segment.at("machine"));
  }
  const auto pack = [&machine = machine_, order = order_, prepared = prepared_, over = over_,
                     done = std::make_shared<const Json>(message)] {
    const Json& message = *done;
    const fs::path folder = prepared->folder / "result";
    Json figures = message;
    for (const char* key : {"type", "text_file", "text_blob", "files", "spread", "may_have_emitted"})
      figures.erase(key);
    const fs::path text = folder / message.at("text_file").get<std::string>();
    if (fs::file_size(text) <= max_inline_text_bytes) figures["result"] = checked_text(text, message);
    figures["result_text_blob"] = message.at("text_blob");
    figures["result_files"] = message.value("files", Json::array()).size();
    MailCarrier carrier(machine, {.job = order.submission.id,
                                  .life = order.life,
                                  .over = over,
                                  .latest = std::make_shared<LatestMoment>(order.moment)});
    const ResultMail mail =
        order.has_mail || message.value("may_have_emitted", false) ? carrier.list_all() : ResultMail();
    const Blob result =
        machine.blobs.add([&](const Sink& sink) { pack_result(order, message, folder, mail, sink); });
    return std::pair(outlive_deletions(machine, result), figures);
  };
  const auto offer = [this](const std::pair<Blob, Json>& packed) {
    std::tie(share_.result, share_.figures) = packed;
    events_.on_share();
  };
  lifetime_.offload(pack, offer, [this](const std::string& error) {
    done_ = false;
    complain({Trouble::unfit, "cannot store the result: " + error});
  });
}

void Attempt::on_exit(Domain& domain, int status) {
  domain.exited = true;
  if (root_exit_) return root_exit_->on_exit(status);
  if (salvage_) return on_salvaged(domain, {{"files", Json::array()}});
  if (Verdict verdict = prepared_->input.verdict(); verdict.trouble != Trouble::none)
    return complain(std::move(verdict));
  const std::string output = prepared_->output->last_line(domain.slot.first_node);
  const std::string ending = describe_exit(status) + (output.empty() ? "" : "; its last output: " + output);
  const bool killed = WIFSIGNALED(status) && (WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGTERM);
  const Verdict death = unless_disk_is_full(
      {Trouble::exited, fmt::format("node {} {}", domain.slot.first_node, ending), killed ? signalled : ""});
  if (death.trouble == Trouble::unfit || domain.started || killed) {
    complain(death);
  } else {
    const std::string& program = order_.submission.command.front();
    const std::string advice = advice_on_variables(prepared_->environment, own_environment());
    complain(
        {Trouble::no_start,
         output.empty()
             ? fmt::format("{} did not start as a Troth program, and {}{}", program, ending, advice)
             : fmt::format("{} said: {}\nit {} before its first task{}", program,
                           prepared_->output->tail(domain.slot.first_node), describe_exit(status), advice)});
  }
}

void Attempt::complain(Verdict verdict) {
  if (done_ || signal_.finishing) return;
  if (audits_ == 0 && verdict.trouble > Trouble::no_start) return report(std::move(verdict));
  if (!outranks(verdict, held_)) return;
  held_ = std::move(verdict);
  audit(Occasion::failure, [] {});
}

void Attempt::report(Verdict verdict) {
  if (!outranks(verdict, share_.verdict)) return;
  verdict.text.resize(clip(verdict.text, max_verdict_bytes).size());
  share_.verdict = std::move(verdict);
  events_.on_share();
}

std::function<Verdict()> Attempt::auditor(Occasion occasion) const {
  return [&machine = machine_, submission = order_.submission, prepared = prepared_, occasion] {
    if (prepared && prepared->output && occasion != Occasion::checkpoint) prepared->output->flush();
    if (!prepared) return Verdict{};
    Verdict verdict = audit_files(machine, submission, *prepared, occasion);
    return occasion == Occasion::result && verdict.trouble == Trouble::none
               ? take_segments(machine, *prepared)
               : verdict;
  };
}

// `then` runs whatever is found, and after that has been reported.
void Attempt::audit(Occasion occasion, const Action& then) {
  if (position_ >= order_.working) return then();
  ++audits_;
  const auto conclude = [this, then](const Verdict& verdict) {
    report(verdict);
    if (--audits_ == 0) report(held_);
    then();
  };
  lifetime_.offload(auditor(occasion), conclude, [conclude](const std::string& error) {
    conclude({Trouble::damaged, "its copies could not be checked: " + error});
  });
}

void Attempt::check_here(const AttemptAudit::Then& then) {
  const auto is_in_doubt = [this] { return spoiled() || held_.trouble != Trouble::none || salvage_; };
  if (is_in_doubt()) return then(std::nullopt);
  const auto on_answers = [this, then, is_in_doubt](const Json& answers) {
    launch::LibraryCopies libraries;
    for (const Json& answer : answers) {
      if (answer.contains("silent")) return then(std::nullopt);
      std::ranges::move(answer.value("libraries", launch::LibraryCopies()), std::back_inserter(libraries));
    }
    audit(Occasion::checkpoint, [=] { then(is_in_doubt() ? AttemptAudit::Outcome() : libraries); });
  };
  ask({{"libraries", true}, {"promises", Json::array()}}, usual_timeout, lifetime_.bind(on_answers));
}

void Attempt::clear_to_leave(std::function<void(const launch::LibraryCopies&)> then) {
  audit_of_all_.await_all([this, then = std::move(then)](const launch::LibraryCopies& all) {
    if (const std::string conflict = launch::library_conflict(all); !conflict.empty())
      return complain({Trouble::failed, conflict});
    if (!salvage_) then(all);
  });
}

// main() may take any time before it calls troth::run, but not much longer here than it took elsewhere.
void Attempt::tick() {
  if (!prepared_ && position_ < order_.working) {
    if (const std::string hang = shared_inputs_.tick(); !hang.empty()) complain({Trouble::unfit, hang});
  }
  if (!signal_.started_somewhere && std::ranges::none_of(domains_, &Domain::started)) {
    if (!domains_.empty()) ++ticks_in_main_;
    return;
  }
  for (Domain& domain : domains_) {
    if (!domain.process || ++domain.quiet_ticks < node_patience / tick_period) continue;
    if (domain.started)
      return complain({Trouble::stalled, fmt::format("node {} is silent", domain.slot.first_node)});
    if (domain.quiet_ticks > ticks_in_main_) {
      return complain({Trouble::no_start, order_.submission.command.front() +
                                              " has not called troth::run, long after it did elsewhere"});
    }
  }
}

Tally Attempt::tally() const {
  Tally total = checkpoint_;
  total.is_young = young_epochs_.contains(total.epoch);
  for (const Domain& domain : domains_) merge(total, domain.progress);
  if (events_.lingerers != nullptr) events_.lingerers->add_to(total);
  if (mail_ && mail_->is_fetching()) total.is_idle = false;
  if (const std::string note = mail_ ? mail_->note() : ""; !note.empty()) total.note = note;
  if (total.note.empty() && prepared_ && prepared_->output && prepared_->output->was_cut())
    total.note = fmt::format("what its tasks print on {} has been cut", machine_.self.name);
  const Usage usage = sampler_.usage();
  total.cpu_seconds = usage.cpu_seconds;
  total.peak_bytes = usage.private_bytes + usage.least_shared_bytes;
  return total;
}

void Attempt::add_to(Activity& activity) const {
  if (domains_.empty() || signal_.finishing) return;
  activity.machines.push_back(
      {machine_.self.name, job_of(order_.submission.id), domains_.front().slot.first_node});
  for (const Domain& domain : domains_) {
    domain.activity.add_to(activity, layout_.domains[domain.slot.domain].nodes,
                           machine_.shape.domain_memory_bytes);
  }
}

void Attempt::ask(const Json& question, Timeout patience, std::function<void(Json)> then) {
  const std::uint64_t id = next_question_++;
  Question& asked = questions_[id];
  asked.then = std::move(then);
  for (const Domain& domain : domains_) {
    if (!domain.process || (question.contains("domain") && question["domain"] != domain.slot.domain))
      continue;
    domain.process->send({{"type", "ask"}, {"id", id}, {"what", question}});
    asked.awaited[domain.slot.domain] = domain.slot.first_node;
  }
  machine_.loop.after(asked.awaited.empty() ? 0ms : patience,
                      lifetime_.bind([this, id] { close_question(id); }));
}

void Attempt::on_answer(const Domain& domain, Json answer) {
  const auto question = questions_.find(answer.at("id"));
  if (question == questions_.end() || question->second.awaited.erase(domain.slot.domain) == 0) return;
  answer.update({{"domain", domain.slot.domain}, {"node", domain.slot.first_node}});
  question->second.answers.push_back(std::move(answer));
  if (question->second.awaited.empty()) close_question(question->first);
}

void Attempt::close_question(std::uint64_t id) {
  auto entry = questions_.extract(id);
  if (!entry) return;
  Question& question = entry.mapped();
  for (const auto& [domain, node] : question.awaited)
    question.answers.push_back({{"domain", domain}, {"node", node}, {"silent", true}});
  question.then(question.answers);
}

}  // namespace troth::keeper
