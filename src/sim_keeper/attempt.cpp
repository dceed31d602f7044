#include "sim_keeper/attempt.hpp"

#include "keeper/rules/packed_layout.hpp"
#include "sim_keeper/cluster.hpp"
#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

Attempt::Attempt(Keeper& keeper, Order order, std::size_t position)
    : keeper_(keeper), order_(std::move(order)), position_(position) {}

void Attempt::begin(Duration delay, std::function<void()> work) {
  start_thread(keeper_.process, delay, [self = shared_from_this(), work = std::move(work)] {
    if (!self->is_over_) work();
  });
}

void Attempt::complain(Trouble trouble, std::string text) {
  if (share_.verdict.trouble == Trouble::none) share_.verdict = {trouble, std::move(text)};
  keeper_.report_soon();
}

void Attempt::prepare() {
  keeper_.parts.begin_attempt(order_);
  begin(dice().up_to(50ms), [this] {
    share_.committed = keeper_.parts.held_of(order_.submission.id, order_.restore);
    share_.young = keeper_.parts.held_of(order_.submission.id, order_.young);
    share_.pending = keeper_.parts.held_of(order_.submission.id, order_.pending);
    if (position_ < order_.working) {
      try {
        keeper_.files.obtain(order_.submission.program.hash, order_.holders);
      } catch (const std::runtime_error& error) {
        return complain(Trouble::no_input, error.what());
      }
      share_.domains = {{keeper_.self.address, keeper_.self.name}};
      share_.domains[0].lingerers = keeper_.lingerers_of(order_.submission.id);
    }
    share_.domain_memory_bytes = keeper_.self.memory_bytes;
    share_.prepared = true;
    keeper_.report_soon();
  });
}

void Attempt::follow_layout(const Json& packed) {
  if (!share_.prepared || partners_ || packed.at("attempt") != order_.attempt) return;
  layout_ = unpack_layout(packed, order_, {});
  partners_.emplace();
  for (const std::uint32_t partner : layout_.partners.at(position_))
    partners_->push_back(order_.machines.at(partner));
  if (position_ >= order_.working) return;
  begin(dice().up_to(dice().one_in(10) ? 4s : 50ms), [this] {
    const std::vector<launch::Part>& restore = layout_.restore;
    const Checkpoint cut = restore.empty() ? Checkpoint() : Layout::cut_of(order_, layout_.origin);
    std::vector<Part> loaded = keeper_.parts.of(order_.submission.id, cut);
    std::erase_if(loaded, [&](const Part& part) { return restore.at(part.domain).domain != position_; });
    if (std::ssize(loaded) < std::ranges::count(restore, position_, &launch::Part::domain))
      violation("I1: " + keeper_.self.name + " is to load a part that it lacks");
    std::vector<Part> committed = keeper_.parts.of(order_.submission.id, order_.restore);
    std::erase_if(committed, [this](const Part& part) {
      return std::ranges::count(layout_.repairs,
                                std::pair(part.domain, static_cast<std::uint32_t>(position_))) == 0;
    });
    start_nodes(cut);
    repair(committed, loaded);
  });
}

// It may well take longer than the attempt lasts.
void Attempt::repair(const std::vector<Part>& committed, const std::vector<Part>& loaded) {
  const auto is_adopted = [this](const Part& part) { return part.saver != keeper_.self.name; };
  is_repairing_ = !partners_->empty() &&
                  (std::ranges::any_of(loaded, is_adopted) || (!loaded.empty() && dice().one_in(4)));
  for (const std::vector<Part>* const parts : {&committed, &loaded}) {
    if (is_repairing_) sleep_for(dice().up_to(dice().among<Duration>({100ms, 3s, 10s})));
    if (is_over_) return;
    for (const Part& part : *parts) (void)copy(part);
  }
  is_repairing_ = false;
  if (const auto part = uncopied_; part && copy(*part) && tally_.epoch == part->checkpoint.epoch)
    tally_.is_young = false;
}

// A checkpoint that a young cut has overtaken must get its copies back all the same.
void Attempt::check_repairs() const {
  if (!layout_.is_past_checkpoint() || order_.working < order_.machines.size() || order_.working == 1) return;
  std::map<std::uint32_t, unsigned> copies;
  for (std::size_t position = 0; position < order_.working; ++position) {
    for (const launch::Part& part : peer(position)->share_.committed.parts) ++copies[part.domain];
  }
  for (const auto& [part, position] : layout_.repairs) ++copies[part];
  if (std::ranges::any_of(copies, [](const auto& each) { return each.second == 1; }))
    violation("I3: nobody is to copy a part of the checkpoint that has one copy");
}

void Attempt::start_nodes(const Checkpoint& cut) {
  Monitor& monitor = keeper_.cluster.monitor;
  monitor.on_start(keeper_.process, order_, began_);
  monitor.check_lingerers(keeper_.process, order_, began_, layout_);
  share_.started = true;
  share_.identity = identity;
  share_.pids = {1};
  keeper_.report_soon();
  if (position_ > 0) return;
  monitor.on_start_from(order_, cut);
  // Some are such that no other copy would do, as when a task does not repeat itself.
  if (layout_.is_past_checkpoint() && (cut.attempt + cut.epoch) % 5 == 0) {
    monitor.count("bad young cuts");
    share_.verdict = {Trouble::bad_part, "a task has diverged", whole_checkpoint};
  }
  const Work work = cut.attempt != 0 ? monitor.work_at(cut) : Work();
  share_.restored_tasks = work.steps;
  next_cut_ = now() + dice().up_to(2s);
  begin({}, [this, work] { lead(work); });
}

void Attempt::end_nodes() {
  share_.pids.clear();
  keeper_.cluster.monitor.on_stop(keeper_.process, order_);
}

void Attempt::follow(const Signal& signal) {
  if (signal.attempt != order_.attempt) return;
  const Signal before = std::exchange(signal_, signal);
  if (signal.paused && !before.paused && position_ == 0) tally_.final_epoch = epoch_ + 1;
  const auto audit = [this](bool Share::*flag) {
    begin(dice().up_to(dice().one_in(10) ? 2s : 20ms), [this, flag] {
      share_.*flag = true;
      keeper_.report_soon();
    });
  };
  if (signal.failing && !before.failing) audit(&Share::audited);
  if (!signal.finishing || before.finishing) return;
  end_nodes();
  audit(&Share::measured);
}

// Any other machine of the attempt takes the copy that its partners refuse.
bool Attempt::copy(const Part& part) const {
  std::size_t copies = 0;
  for (const std::string& partner : *partners_) copies += keeper_.parts.give(partner, order_, part) ? 1 : 0;
  for (auto other = order_.machines.begin(); copies == 0 && other != order_.machines.end() && !is_over_;
       ++other)
    copies += *other != keeper_.self.name && keeper_.parts.give(*other, order_, part) ? 1 : 0;
  return copies > 0 || partners_->empty();
}

void Attempt::save(const Part& part) {
  keeper_.parts.add(order_.submission.id, order_.token, part);
  const std::int64_t epoch = part.checkpoint.epoch;
  if (epoch > tally_.epoch) {
    mark_safe(tally_, epoch, position_);
    tally_.is_pending = true;
  }
  if (has_thin_link_) sleep_for(dice().up_to(8s));
  if (is_over_) return;
  const bool is_young = is_repairing_;
  if (is_young) uncopied_ = part;
  if (!is_young && !copy(part)) {
    tally_.failed_epoch = tally_.uncopied_epoch = std::max(tally_.failed_epoch, epoch);
  } else if (epoch == tally_.epoch) {
    tally_.is_pending = false;
    tally_.is_young = is_young;
  }
  keeper_.send_tallies();
}

Attempt* Attempt::peer(std::size_t position) const {
  const Machine& machine = keeper_.cluster.machines.at(order_.machines[position]);
  if (machine.keeper == nullptr || machine.keeper->process.paused_until > now() ||
      !Network::joins(&machine, keeper_.process.machine))
    return nullptr;
  Attempt* const attempt = machine.keeper->attempt_of(order_.submission.id);
  return attempt != nullptr && attempt->order_.token == order_.token && attempt->share_.started ? attempt
                                                                                                : nullptr;
}

void Attempt::cut_if_due(const Work& work) {
  const std::int64_t settled =
      std::max({signal_.newest_cut().token == order_.token ? signal_.newest_cut().epoch : 0,
                signal_.abandoned_epoch, std::int64_t{0}});
  if (!order_.submission.checkpoints || settled < epoch_ || (now() < next_cut_ && !signal_.paused)) return;
  next_cut_ = now() + dice().up_to(6s);
  const Checkpoint checkpoint{order_.attempt, ++epoch_, order_.working, order_.token};
  for (std::uint32_t position = 0; position < order_.working; ++position) {
    Attempt& each = *peer(position);
    each.begin(
        dice().up_to(each.has_slow_disk_ ? 8s : (dice().one_in(20) ? 2s : 50ms)),
        [&each, part = Part{checkpoint, position, order_.machines[position], work}] { each.save(part); });
  }
}

void Attempt::lead(Work work) {
  const Program program = Program::of(order_.submission);
  for (; !is_over_ && share_.result.hash.empty() && share_.verdict.trouble == Trouble::none;
       sleep_for(tick_period)) {
    std::size_t reached = 0;
    while (reached < order_.working && peer(reached) != nullptr) ++reached;
    if (reached < order_.working) continue;
    if (epoch_ == 0) check_repairs();
    cut_if_due(work);
    if (signal_.paused) continue;
    if (program.awaits_mail(work)) {
      work.messages.size() == work.files ? read_message(work) : emit_file(work);
    } else if (work.steps < program.steps) {
      if (program.groups > 0 && work.steps == program.steps / 2 && !await_groups(program, work)) continue;
      ++work.steps;
      ++tally_.tasks;
    } else {
      make_result(work);
    }
  }
}

bool Attempt::await_groups(const Program& program, const Work& work) {
  if (!order_.is_trunk) return true;
  if (awaited_) return awaited_->empty();
  awaited_.emplace();
  const bool reads = !work.messages.empty();
  std::vector<GroupPlan::Request> requests;
  for (std::uint64_t serial = 1; serial <= program.groups; ++serial) {
    const Bundle bundle{{fmt::format("g{}", serial), serial * program.steps},
                        {reads ? letter_name(work.messages.size() - 1) : ""}};
    requests.push_back({serial, bundle, 0});
    (*awaited_)[serial] = group_result(bundle, reads ? work.messages.back() : "");
  }
  begin({}, [this, requests] { keeper_.groups.want(order_, requests); });
  return false;
}

void Attempt::take_group_result(std::uint64_t serial, const std::string& result) {
  const std::string& id = order_.submission.id;
  if (!awaited_ || !awaited_->contains(serial))
    violation(fmt::format("G1: job {} is given a group's result that it does not await", id));
  const std::string right = awaited_->extract(serial).mapped();
  if (!result.empty() && result.find(right) == std::string::npos)
    violation(fmt::format("G4: a group of job {} has given {}, and not {}", id, result, right));
  keeper_.cluster.monitor.count(result.empty() ? "groups handed back" : "groups done");
}

Json ask_about_mail(const Keeper& keeper, const Order& order, const std::string& type, Json request) {
  request.update({{"job", order.submission.id}, {"life", order.life}, {"timeline", order.moment.timeline}});
  try {
    const Network& network = keeper.cluster.network;
    Json answer = network.call(keeper.self.address, type, request, 2s);
    if (answer.contains("redirect")) answer = network.call(answer["redirect"], type, request, 2s);
    return answer.contains("try_others") ? Json::object() : answer;
  } catch (const std::runtime_error&) {
    return Json::object();
  }
}

void Attempt::read_message(Work& work) {
  const Json answer =
      ask_about_mail(keeper_, order_, "letters", {{"emitted", false}, {"name", letter_name(work.files)}});
  for (const Letter& letter : answer.value("letters", std::vector<Letter>())) {
    keeper_.cluster.monitor.on_shown(order_.submission.id, letter.blob);
    try {
      keeper_.files.obtain(letter.blob.hash, letter.addresses);
      keeper_.process.machine->disk.cache.erase(letter.blob.hash);
      work.messages.push_back(letter.blob.hash);
    } catch (const std::runtime_error&) {
      if (letter.may_be_lost) complain(Trouble::failed, lost_letter_error(false, letter.name));
    }
  }
}

void Attempt::emit_file(Work& work) {
  const std::string name = letter_name(work.files);
  const FilePointer file =
      make_letter(order_.submission.id, order_.life, true, name, text_after(work.messages));
  keeper_.files.cache(file);
  const Json answer = ask_about_mail(keeper_, order_, "post",
                                     {{"emitted", true},
                                      {"letters", std::vector{Letter{name, file->blob()}}},
                                      {"from", keeper_.self.name},
                                      {"identity", identity}});
  if (answer.contains("objection")) complain(Trouble::failed, answer["objection"]);
  if (!answer.contains("kept")) return;
  keeper_.cluster.monitor.on_shown(order_.submission.id, file->blob());
  keeper_.process.machine->disk.cache.erase(file->blob().hash);
  ++work.files;
}

void Attempt::make_result(const Work& work) {
  const Program program = Program::of(order_.submission);
  Stray header;
  for (const bool is_emitted : {false, true}) {
    if (program.letters == 0) break;
    const Json answer = ask_about_mail(keeper_, order_, "letters",
                                       {{"emitted", is_emitted}, {"after", 0}, {"at_once", true}});
    if (!answer.contains("letters")) return;
    for (const Letter& letter : answer["letters"].get<std::vector<Letter>>())
      (is_emitted ? header.emitted : header.sent)[letter.name] = letter.blob.hash;
  }
  if (program.has_segment) {
    const Attempt* const writer = peer(order_.working - 1);
    if (writer == nullptr) return;
    const FilePointer segment = make_segment(order_);
    writer->keeper_.files.cache(segment);
    header.segments = {segment->blob()};
    share_.segments = {{segment->blob(), writer->keeper_.self.name}};
  }
  // Later attempts pad it, as a real keeper does if its hash has been deleted.
  const FilePointer result = simulated::make_result(
      order_, std::move(header), text_after(work.messages) + std::string(order_.attempt / 4, '\n'));
  keeper_.files.cache(result);
  keeper_.cluster.monitor.on_result(result, work);
  share_.result = result->blob();
  share_.figures = Json::object();
  keeper_.report_soon();
}

}  // namespace troth::keeper::simulated
