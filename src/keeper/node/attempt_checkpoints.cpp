// An attempt's checkpoint parts on one machine: those that its domains load, and those that they save.
#include <fmt/format.h>

#include <algorithm>

#include "control/policy.hpp"
#include "keeper/node/attempt.hpp"
#include "keeper/rules/packed_layout.hpp"

namespace troth::keeper {

// A salvage holds up the next attempt, for no longer than this or half of the time that it could save.
constexpr std::chrono::seconds longest_salvage{3};

HeldParts Attempt::held_of(const Checkpoint& cut) const {
  HeldParts held;
  if (prepared_->withheld.contains(cut)) held.unreadable = prepared_->withheld.at(cut);
  for (const SavedPart& part : prepared_->parts) {
    if (!part.is_of(cut)) continue;
    const auto newer = std::ranges::find_if(prepared_->salvaged, [&](const SavedPart& each) {
      return each.is_of(cut) && each.domain == part.domain;
    });
    held.parts.push_back({part.domain, part.manifest});
    held.bytes.push_back((newer == prepared_->salvaged.end() ? part : *newer).memory_bytes);
    if (part.machine == machine_.self.name) held.own.push_back(part.domain);
  }
  return held;
}

void Attempt::choose_cut(const Json& packed_layout) {
  for (const SavedPart& part : prepared_->parts) {
    if (part.is_of(order_.pending)) newest_files_.insert(part.files.begin(), part.files.end());
  }
  for (const SavedPart& part : prepared_->parts) {
    if (part.is_of(order_.restore)) to_repair_.push_back(part);
    if (part.is_of(order_.pending)) continue;
    for (const auto& [name, bytes] : part.files) newest_files_.erase(name);
  }
  const Checkpoint& cut = Layout::cut_of(order_, packed_layout.at("origin"));
  const auto is_of_other = [&](const SavedPart& part) { return !part.is_of(cut); };
  std::erase_if(prepared_->parts, is_of_other);
  std::erase_if(prepared_->salvaged, is_of_other);
  layout_ = unpack_layout(packed_layout, order_, prepared_->parts);
  std::erase_if(to_repair_, [this](const SavedPart& part) {
    return std::ranges::count(layout_.repairs,
                              std::pair(part.domain, static_cast<std::uint32_t>(position_))) == 0;
  });
}

// Some parts lost their other copy with the machine whose loss began this attempt.
void Attempt::repair() {
  std::vector<SavedPart> loaded;
  for (const Domain& domain : domains_) {
    for (SavedPart& part : parts_to_load(domain)) {
      if (std::ranges::count(loaded, part.domain, &SavedPart::domain) == 0) loaded.push_back(std::move(part));
    }
  }
  copier_->inherit(layout_.is_past_checkpoint() ? to_repair_ : loaded, loaded, std::move(newest_files_));
}

std::vector<SavedPart> Attempt::parts_to_load(const Domain& domain) const {
  std::vector<SavedPart> parts;
  std::ranges::copy_if(prepared_->parts, std::back_inserter(parts), [&](const SavedPart& part) {
    const auto spread = std::ranges::find(layout_.spreads, part.domain, &Spread::part);
    if (spread != layout_.spreads.end()) return std::ranges::count(spread->domains, domain.slot.domain) > 0;
    return part.domain < layout_.restore.size() && layout_.restore[part.domain].domain == domain.slot.domain;
  });
  return parts;
}

void Attempt::fetch_shared_parts() {
  const auto is_here = [this](std::uint32_t domain) { return machine_of(domain) == machine_.self.name; };
  std::map<std::uint32_t, std::string> sources;  // by part
  for (const Spread& spread : layout_.spreads) {
    if (std::ranges::any_of(spread.domains, is_here) &&
        std::ranges::count(prepared_->parts, spread.part, &SavedPart::domain) == 0)
      sources[spread.part] = address_of_(machine_of(spread.domains.front()));
  }
  if (sources.empty()) return start_domains();
  const auto conclude = lifetime_.bind([this](const std::vector<SavedPart>& parts, const std::string& error) {
    if (!error.empty())
      return complain({Trouble::unfit, "cannot fetch its share of the checkpoint: " + error});
    if (salvage_) return;
    std::ranges::copy(parts, std::back_inserter(prepared_->parts));
    for (const SavedPart& part : parts) layout_.restore.at(part.domain).manifest = part.manifest;
    start_domains();
  });
  Json request{{"job", order_.submission.id},
               {"attempt", order_.token},
               {"checkpoint", Layout::cut_of(order_, layout_.origin)},
               {"address", machine_.self.address}};
  in_background([caller = machine_.caller, sources, request, conclude]() mutable {
    std::vector<SavedPart> parts;
    try {
      for (const auto& [part, address] : sources) {
        request["part"] = part;
        parts.push_back(caller.call(address, "give_part", request).at("part"));
      }
      conclude(parts, std::string());
    } catch (const std::exception& error) {
      conclude(parts, std::string(error.what()));
    }
  });
}

SavedPart Attempt::part_of(const Domain& domain, const Json& message) const {
  SavedPart part{.attempt = order_.attempt,
                 .epoch = message.at("epoch"),
                 .domain = domain.slot.domain,
                 .token = order_.token,
                 .machine = machine_.self.name,
                 .manifest = message.at("manifest"),
                 .memory_bytes = message.value("memory_bytes", std::uint64_t{0}),
                 .moment = latest_->get()};
  for (const Json& name : message.at("files")) part.files[name] = 0;
  return part;
}

void Attempt::on_checkpoint_file(const Json& message) {
  SavedPart piece{.attempt = order_.attempt, .epoch = message.at("epoch")};
  piece.files[plain_name(message.at("file"))] = message.at("bytes");
  copier_->begin(piece);
}

void Attempt::on_checkpoint(const Domain& domain, const Json& message) {
  SavedPart part = part_of(domain, message);
  if (message.value("has_running_task", false)) checkpoint_.passing_epoch = part.epoch;
  uncopied_[part.epoch].push_back(std::move(part));
  copy_parts();
}

// Parts that come during one copy go together in the next.
void Attempt::copy_parts() {
  if (copying_ || uncopied_.empty()) return;
  copying_ = true;
  const auto batch = uncopied_.extract(uncopied_.begin());
  const std::int64_t epoch = batch.key();
  const std::size_t count = batch.mapped().size();
  savings_.erase(savings_.begin(), savings_.lower_bound(epoch));
  const auto on_synced = [this, epoch, count] {
    savings_[epoch].synced += count;
    if (savings_[epoch].synced < domains_.size()) return;
    audit(Occasion::checkpoint, [this, epoch] {
      savings_[epoch].is_audited = true;
      report_cut(epoch);
    });
  };
  const auto then = [this, epoch, count](const CheckpointCopier::Outcome& outcome) {
    const std::string& error = outcome.error;
    copying_ = false;
    if (outcome.is_young) young_epochs_.insert(epoch);
    if (outcome.is_damaged) complain({Trouble::bad_part, error});  // the next attempt loads the other copy
    if (error.empty()) {
      savings_[epoch].copied += count;
      report_cut(epoch);
    } else {
      checkpoint_.uncopied_epoch = std::max(checkpoint_.uncopied_epoch, epoch);
      on_failed_cut(epoch, error);
    }
    copy_parts();
  };
  copier_->secure(batch.mapped(), lifetime_.bind(on_synced), lifetime_.bind(then));
}

void Attempt::report_cut(std::int64_t epoch) {
  const Saving& saving = savings_[epoch];
  if (!saving.is_audited || spoiled() || epoch < checkpoint_.epoch) return;
  mark_safe(checkpoint_, epoch, position_);
  // The next tick is soon enough to say so, since it matters only after a loss.
  checkpoint_.is_pending = saving.copied < domains_.size();
  if (checkpoint_.is_pending) return;
  young_epochs_.erase(young_epochs_.begin(), young_epochs_.lower_bound(epoch));
  checkpoint_.note.clear();
  events_.on_checkpoint();
}

void Attempt::on_failed_cut(std::int64_t epoch, const std::string& error) {
  if (epoch > signal_.abandoned_epoch) {
    checkpoint_.failed_epoch = std::max(checkpoint_.failed_epoch, epoch);
    checkpoint_.note = fmt::format("{} cannot save a checkpoint: {}", machine_.self.name, error);
    log_line(checkpoint_.note);
  }
  events_.on_checkpoint();
}

bool Attempt::salvage(const Checkpoint& restore, const Action& then) {
  if (restore.token != order_.token || restore != signal_.newest_cut() || signal_.finishing || spoiled())
    return false;
  salvage_ = {.then = lifetime_.bind(then)};
  for (const Domain& domain : domains_) {
    if (!domain.process || domain.exited) continue;
    domain.process->send({{"type", "salvage"}, {"epoch", restore.epoch}});
    salvage_->awaited.insert(domain.slot.domain);
  }
  machine_.loop.after(std::min<Duration>((now() - committed_at_) / 2, longest_salvage),
                      lifetime_.bind([this] { keep_salvage(); }));
  return !salvage_->awaited.empty();
}

void Attempt::on_salvaged(const Domain& domain, const Json& message) {
  if (salvage_->awaited.erase(domain.slot.domain) == 0) return;
  if (!message.at("files").empty()) {
    salvage_->parts.push_back(part_of(domain, message));
    salvage_->parts.back().base_epoch = signal_.newest_cut().epoch;
  }
  if (salvage_->awaited.empty()) keep_salvage();
}

void Attempt::keep_salvage() {
  if (!salvage_->then) return;
  in_background([&store = machine_.checkpoints, job = order_.submission.id, token = order_.token,
                 audit = auditor(Occasion::checkpoint), salvage = std::exchange(*salvage_, {})]() mutable {
    try {
      if (!salvage.parts.empty()) {
        store.measure(job, salvage.parts);
        if (const Verdict verdict = audit(); verdict.trouble != Trouble::none)
          throw std::runtime_error(verdict.text);
        store.add(job, token, salvage.parts);
      }
    } catch (const std::exception& error) {
      log_line(fmt::format("job {}: the work since its checkpoint was not kept: {}", job, error.what()));
    }
    salvage.then();
  });
}

void Attempt::on_restore_failed(const Domain& domain, const Json& message) {
  done_ = true;  // the node's exit must not end the attempt before the bad copy is gone
  const std::string file = fs::path(message.at("file").get<std::string>()).filename();
  std::vector<SavedPart> parts = parts_to_load(domain);
  std::ranges::copy(prepared_->salvaged, std::back_inserter(parts));
  const auto lacks_file = [&](const SavedPart& part) { return !part.files.contains(file); };
  if (!std::ranges::all_of(parts, lacks_file)) std::erase_if(parts, lacks_file);
  const std::string text = fmt::format("checkpoint file {}: {}", file, message.value("error", ""));
  const auto conclude = [this, text](Trouble trouble) {
    done_ = false;
    complain({trouble, text});
  };
  const auto condemn = [&store = machine_.checkpoints, job = order_.submission.id, parts, file, text,
                        unreadable = message.value("unreadable", false)] {
    if (unreadable) {
      store.note_read_error(job, parts, file, text);
      return Trouble::unfit;
    }
    for (const SavedPart& part : parts) store.condemn(job, part, file);
    return Trouble::bad_part;
  };
  lifetime_.offload(condemn, conclude, [conclude](const std::string&) { conclude(Trouble::unfit); });
}

}  // namespace troth::keeper
