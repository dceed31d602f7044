#include "sim_keeper/board.hpp"

#include "keeper/rules/silence_record.hpp"
#include "sim_keeper/monitor.hpp"
#include "sim_keeper/network.hpp"

namespace troth::keeper::simulated {

void Board::Link::carry(bool goes_up, Action arrival) {
  const Machine* const from = (goes_up ? child : root).process_.machine;
  Process& to = (goes_up ? root : child).process_;
  is_broken = is_broken || !Network::joins(from, to.machine);
  if (is_broken) return;
  Instant& last = (goes_up ? at_root : at_child).last_arrival;
  last = std::max(last, now() + Network::delay_between(from, to.machine));
  schedule(to, last - now(), std::move(arrival));
}

std::optional<Loss> Board::Link::watch(bool from_root) {
  End& own = from_root ? at_root : at_child;
  const Process& other = (from_root ? child : root).process_;
  const bool is_through =
      !is_broken && Network::joins(root.process_.machine, child.process_.machine) && !other.machine->is_dark;
  if (is_through && (other.is_dead || !(from_root ? at_child : at_root).is_open)) return Loss::closed;
  if (is_through && other.paused_until <= now()) own.silence.heard();
  return own.silence.tick(spare_ticks(root.allowance())) ? std::optional(Loss::silent) : std::nullopt;
}

Board::Board(Process& process, Loop& loop, Monitor& monitor, std::function<void(const Names&)> on_change)
    : process_(process),
      monitor_(monitor),
      on_change_(std::move(on_change)),
      sender_(loop, [this] { send_down(); }) {}

void Board::lead(std::uint64_t term, const Json& board, Root root) {
  root_ = std::move(root);
  term_ = term;
  is_ailing_ = false;
  published_.clear();
  monitor_.on_reign(board);
  for (const auto& [key, value] : board.items()) publish(key, value);
  attach_to(*this);
}

void Board::resign() {
  send_down();
  root_.reset();
  for (const auto& [name, link] : std::exchange(children_, {})) link->at_root.is_open = false;
  heard_ = std::make_shared<const Entries>(published_);
  leave_parent();
}

void Board::publish(const std::string& key, Json value) {
  const Json* const old = find(key);
  if (old == nullptr ? value.is_null() : *old == value) return;
  if (key.starts_with(member_prefix)) {
    const std::string name = key.substr(member_prefix.size());
    const bool is_written_off = find(board_key(written_off_prefix, name)) != nullptr;
    if (is_written_off && value.at("state") == "suspect") monitor_.count("suspects that were written off");
    monitor_.on_presence(name, value.is_null() || value.at("state") == "down" || is_written_off);
  }
  if (value.is_null()) {
    published_.erase(key);
  } else {
    published_[key] = std::make_shared<const Json>(std::move(value));
  }
  if (!key.starts_with(member_prefix)) sender_.request();
  unsent_keys_.push_back(key);
}

void Board::send_down() {
  if (!root_ || unsent_keys_.empty()) return;
  const auto entries = std::make_shared<const Entries>(published_);
  Names keys = std::exchange(unsent_keys_, {});
  std::erase_if(keys, [](const std::string& key) { return key.starts_with(member_prefix); });
  for (const auto& [name, link] : children_) {
    link->carry(false, [link = link, entries, keys, term = term_] {
      if (link->at_child.is_open || &link->root == &link->child) link->child.hear(entries, term, keys);
    });
  }
}

// With no `keys` but "", any may have changed.
void Board::hear(std::shared_ptr<const Entries> entries, std::uint64_t term, Names keys) {
  const std::shared_ptr<const Entries> before = std::exchange(heard_, std::move(entries));
  if (!root_) term_ = term;
  for (const Entries* const each : {before.get(), heard_.get()}) {
    if (keys.empty() || !keys.front().empty()) break;
    for (const auto& [key, value] : *each) {
      if (!key.starts_with(member_prefix)) keys.push_back(key);
    }
  }
  on_change_(keys);
}

void Board::attach_to(Board& root) {
  leave_parent();
  const auto link = parent_ = std::make_shared<Link>(Link{root, *this});
  last_coordinator_ = root.process_.name;
  if (const auto old = std::exchange(root.children_[process_.name], link)) old->at_root.is_open = false;
  link->carry(false, [link, entries = std::make_shared<const Entries>(root.published_), term = root.term_] {
    if (link->at_child.is_open) link->child.hear(entries, term, {""});
  });
}

void Board::leave_parent() {
  if (parent_) std::exchange(parent_, nullptr)->at_child.is_open = false;
}

void Board::send_up(std::optional<Report> report, Tallies tallies) {
  if (!parent_ || (!report && tallies == parent_->tallies)) return;
  parent_->carry(true, [link = parent_, report = std::move(report), tallies = std::move(tallies)] {
    if (!link->at_root.is_open) return;
    link->tallies = tallies;
    if (report) link->root.root_->on_report(*report);
    link->root.root_->on_tallies();
  });
}

void Board::tick() {
  for (auto next = children_.begin(); next != children_.end();) {
    const auto [name, link] = *next++;
    const unsigned quiet_before = link->at_root.silence.quiet_ticks();
    const std::optional<Loss> loss = link->watch(true);
    // It glances only at its ticks, and one quiet tick is usual.
    if (const unsigned quiet = link->at_root.silence.quiet_ticks(); (quiet > 1) != (quiet_before > 1)) {
      const auto glances = std::max(quiet, quiet_before) * tick_period / silence_rules.glance;
      root_->on_lapse(name, {static_cast<unsigned>(glances), quiet == 1});
    }
    if (link->at_root.silence.has_become_late()) root_->on_late(name);
    if (!loss) continue;
    link->at_root.is_open = false;
    children_.erase(name);
    root_->on_gone(
        name,
        {*loss, std::chrono::duration<double>(link->at_root.silence.quiet_ticks() * tick_period).count()});
  }
  send_down();
  if (parent_ && parent_->watch(false)) leave_parent();
  if (parent_) rooted_at_ = unix_seconds();
}

const Json* Board::find(const std::string& key) const {
  const Entries& entries = root_ ? published_ : *heard_;
  const auto found = entries.find(key);
  return found == entries.end() ? nullptr : found->second.get();
}

Presence Board::presence_of(const std::string& machine) const {
  const Json* const entry = find(board_key(member_prefix, machine));
  return entry == nullptr ? Presence() : entry->get<Presence>();
}

Tallies Board::tallies() const {
  Tallies total;
  for (const auto& [name, link] : children_) {
    for (const auto& [token, tally] : link->tallies) merge(total[token], tally);
  }
  return total;
}

std::size_t Board::members() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(*heard_, [](const auto& each) { return each.first.starts_with(member_prefix); }));
}

}  // namespace troth::keeper::simulated
