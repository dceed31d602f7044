#include "catalog/peers.hpp"

#include "catalog/fork.hpp"
#include "catalog/split.hpp"
#include "security/credentials.hpp"

namespace troth::catalog {
namespace {

constexpr Duration holder_interval = 200ms;
constexpr Duration other_interval = 2s;
constexpr Duration greeting_limit = 2s;
constexpr std::size_t contacts_searched = 4;  // in one holder_interval
constexpr std::size_t contacts_shared = 8;    // in one greeting
constexpr std::size_t few_contacts = 6;

}  // namespace

Peers::Peers(Network& network, Pace& pace, const Options& options, std::function<View()> own_view)
    : network_(network),
      pace_(pace),
      options_(options),
      own_view_(std::move(own_view)),
      process_(security::random_hex(8)) {}

Layout Peers::layout() const {
  const std::scoped_lock lock(mutex_);
  return layout_;
}

bool Peers::goes_with(const Layout& successor) const {
  const std::scoped_lock lock(mutex_);
  return is_taken_along(successor, options_.machine, options_.cluster(), layout_);
}

void Peers::adopt(const Layout& layout) {
  // The id first, or a machine that was left behind would take this one's word for the layout.
  if (goes_with(layout)) options_.follow_splits(layout.splits);
  const std::scoped_lock lock(mutex_);
  if (layout.token == layout_.token) add_forgotten(layout_, layout.forgotten);
  if (!layout.newer_than(layout_)) return;
  const View own = own_view_();
  if (stands_against(own, layout_, layout)) {
    if (!layout.newer_than(disputed_)) return;
    disputed_ = layout;
    disputed_at_ = now();
    for (const Holder& holder : layout.voters()) introduced_.insert(contact_of(holder));
    pace_.quicken();
    return;
  }
  const Origin* const fork = fork_between(layout_, layout);
  const bool conceded = fork != nullptr && fork->token == own.concedes;
  if (!conceded && (is_rival(layout) || layout_.overrules(layout) ||
                    (layout_.is_bypassed_by(layout) && layout_.find(own.offer.machine) != nullptr))) {
    if (layout.newer_than(rival_)) rival_ = layout;
    return;
  }
  const Layout before = std::exchange(layout_, layout);
  if (before.token == layout.token) add_forgotten(layout_, before.forgotten);
  if (layout.era >= disputed_.era) disputed_ = {};
  pace_.quicken();
  for (const Holder& holder : layout.holders) note_contact(holder.machine, holder.contact);
}

void Peers::note_forgotten(const std::vector<std::string>& machines) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& machine : machines) add_forgotten(layout_, {{machine, layout_.era}});
  pace_.quicken();
}

bool Peers::is_rival(const Layout& layout) const {
  return rival_.era != 0 && layout.last_override.token == rival_.last_override.token;
}

Rivalry Peers::rivalry() const {
  const std::scoped_lock lock(mutex_);
  const bool awaits_opponents = disputed_.era != 0 && now() < disputed_at_ + greeting_limit;
  return {std::max(rival_.era, disputed_.era), awaits_opponents || !find_disputant().empty()};
}

const std::pair<const std::string, Layout>* Peers::find_opponent() const {
  const auto found = std::ranges::find_if(opponents_, [&](const auto& each) {
    const auto& [machine, theirs] = each;
    return alive(machine, other_silence) && stands_against(own_view_(), layout_, theirs) &&
           stands_against(machines_.at(machine).view, theirs, layout_);
  });
  return found == opponents_.end() ? nullptr : &*found;
}

std::optional<Layout> Peers::opposed() const {
  const std::scoped_lock lock(mutex_);
  const auto* const opponent = find_opponent();
  return opponent == nullptr ? std::nullopt : std::optional(opponent->second);
}

std::string Peers::heard_disputant() const {
  const auto* const opponent = find_opponent();
  if (opponent == nullptr) return "";
  return opponent->second.newer_than(layout_) ? own_view_().offer.machine : opponent->first;
}

std::string Peers::disputant() const {
  const std::scoped_lock lock(mutex_);
  return find_disputant();
}

std::string Peers::find_disputant() const {
  for (const Holder& holder : layout_.holders) {
    if (alive(holder.machine, other_silence) && !machines_.at(holder.machine).view.disputant.empty())
      return machines_.at(holder.machine).view.disputant;
  }
  return heard_disputant();
}

void Peers::introduce(const std::string& contact) {
  const std::scoped_lock lock(mutex_);
  if (contacts_[contact].greeted == Instant{}) introduced_.insert(contact);
  pace_.quicken();
}

void Peers::remind(const std::string& machine, const std::string& contact) {
  const std::scoped_lock lock(mutex_);
  note_contact(machine, contact);
}

void Peers::note_contact(const std::string& machine, const std::string& contact) {
  contacts_.try_emplace(contact);
  owners_[contact] = machine;
}

// If this cluster was restored from a backup, whoever answers where its machines used to be is the original.
bool Peers::has_been_left(const std::string& contact) const {
  const auto owner = owners_.find(contact);
  if (owner == owners_.end()) return false;
  return contact_of({.machine = owner->second, .contact = contact}) != contact;
}

std::map<std::string, std::string> Peers::contacts() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::string> all;
  for (const auto& [machine, acquaintance] : machines_) all[machine] = acquaintance.view.offer.contact;
  return all;
}

bool Peers::alive(const std::string& machine, Duration silence) const {
  const auto found = machines_.find(machine);
  return found != machines_.end() && !found->second.refused && now() - found->second.heard < silence;
}

std::optional<View> Peers::view_of(const std::string& machine, Duration silence) const {
  if (View own = own_view_(); own.offer.machine == machine) return own;
  const std::scoped_lock lock(mutex_);
  return alive(machine, silence) ? std::optional(machines_.at(machine).view) : std::nullopt;
}

bool Peers::is_working(const Holder& holder) const {
  const std::optional<View> view = view_of(holder.machine, holder_silence);
  return view && view->seat == holder.seat && view->working;
}

bool Peers::refuses_connections(const std::string& machine) const {
  const std::scoped_lock lock(mutex_);
  return machines_.contains(machine) && machines_.at(machine).refused;
}

std::vector<View> Peers::outsiders(const Layout& layout) const {
  const std::string own = own_view_().offer.machine;
  const std::scoped_lock lock(mutex_);
  std::vector<View> views;
  for (const auto& [machine, acquaintance] : machines_) {
    if (machine != own && layout.find(machine) == nullptr && alive(machine, other_silence)) {
      views.insert(machine == suggested_.joins ? views.begin() : views.end(), acquaintance.view);
    }
  }
  return views;
}

std::string Peers::contact_of(const Holder& holder) const {
  if (const Holder own = own_view_().offer; own.machine == holder.machine) return own.contact;
  const auto found = machines_.find(holder.machine);
  return found == machines_.end() ? holder.contact : found->second.view.offer.contact;
}

void Peers::hurry() {
  const std::scoped_lock lock(mutex_);
  hurried_ = true;
  pace_.quicken();
}

void Peers::set_aloof(bool aloof) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(aloof_, aloof) && !aloof) pace_.quicken();
}

bool Peers::aloof() const {
  const std::string own = own_view_().offer.machine;
  const std::scoped_lock lock(mutex_);
  return aloof_ && layout_.find(own) == nullptr;
}

void Peers::suggest(const Move& move) {
  const std::scoped_lock lock(mutex_);
  suggested_ = move;
  if (move.joins == options_.machine || layout_.find(options_.machine) != nullptr) pace_.quicken();
}

Move Peers::suggested() const {
  const std::scoped_lock lock(mutex_);
  return suggested_;
}

std::map<std::string, std::string> Peers::processes() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::string> all{{options_.machine, process_}};
  for (const auto& [machine, acquaintance] : machines_) all.emplace(machine, acquaintance.process);
  return all;
}

bool Peers::misses_last_alone(const std::string& own) const {
  const std::string& alone = layout_.last_alone.machine;
  return !alone.empty() && alone != own && layout_.find(own) != nullptr &&
         !alive(alone, layout_.find(alone) != nullptr ? holder_silence : other_silence);
}

bool Peers::is_calling() const {
  const std::string own = own_view_().offer.machine;
  const std::scoped_lock lock(mutex_);
  return misses_last_alone(own);
}

std::vector<std::string> Peers::due_greetings() {
  const Holder own = own_view_().offer;
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> due;
  const auto offer = [&](const std::string& contact, Duration interval) {
    Contact& state = contacts_[contact];
    if (contact == own.contact || now() < state.awaited_until || now() - state.greeted < interval) return;
    state = {now(), now() + greeting_limit};
    due.push_back(contact);
  };

  const bool holding = layout_.find(own.machine) != nullptr;
  if (aloof_ && !holding && !hurried_ && suggested_.joins != own.machine) return due;
  // Those who hold nothing share one pace between them. All at once, they would starve the holders.
  const int crowd =
      holding ? 1 : static_cast<int>(std::clamp<std::size_t>(contacts_.size() / few_contacts, 1, 10));
  std::size_t missed = 0;
  for (const Holder& holder : layout_.holders) {
    if (holder.machine == own.machine) continue;
    // One greeting informs both sides, so only one of two holders need send it.
    if (!holding ||
        !alive(holder.machine, holder.machine < own.machine ? holder_silence / 2 : holder_interval)) {
      offer(contact_of(holder), holding || hurried_ ? holder_interval * crowd : other_interval);
    }
    if (alive(holder.machine, holding ? holder_silence : other_silence)) continue;
    ++missed;
    // It may have moved since this machine last heard it, and have become a holder there.
    offer(holder.contact, other_interval);
  }
  for (const auto& [machine, theirs] : opponents_) {
    if (alive(machine, other_silence)) offer(contact_of({.machine = machine}), holder_silence);
  }
  if (misses_last_alone(own.machine)) offer(contact_of(layout_.last_alone), calling_interval / 2);
  // While one holder answers, it has the news and does the searching.
  bool searching =
      missed == layout_.holders.size() || (missed > 0 && (holding || contacts_.size() < 2 * few_contacts));
  hurried_ = false;
  for (const std::string& contact : std::exchange(introduced_, {})) offer(contact, holder_interval);

  // A lone holder searches too: it is how one that came back with an old disk hears of the rest.
  searching = searching || (holding && layout_.holders.size() == 1);
  if (searching && now() - last_search_ >= holder_interval * crowd * crowd) {
    last_search_ = now();
    std::multimap<Instant, std::string> neglected;
    for (const auto& [contact, state] : contacts_) {
      if (contact != own.contact && now() >= state.awaited_until && !has_been_left(contact))
        neglected.emplace(state.greeted, contact);
    }
    std::size_t count = 0;
    for (auto next = neglected.begin(); next != neglected.end() && count < contacts_searched;
         ++next, ++count) {
      offer(next->second, holder_interval);
    }
  }
  return due;
}

void Peers::greet() {
  for (const std::string& contact : due_greetings()) {
    network_.send({contact, "greet", encode(envelope(nullptr)), true}, now() + greeting_limit,
                  [this, contact, sent = now()](const Reply& reply) {
                    (void)open(contact, sent, reply);
                    const std::scoped_lock lock(mutex_);
                    if (Contact& state = contacts_[contact]; state.greeted <= sent) state.awaited_until = {};
                  });
  }
}

json Peers::envelope(const json& payload) {
  // Under the lock, so that a later number always has a later view.
  const std::scoped_lock lock(mutex_);
  json message{{"process", process_},          {"sequence", ++sequence_},
               {"view", own_view_()},          {"layout", layout_},
               {"contacts", json::array()},    {"payload", payload},
               {"cluster", options_.cluster()}};
  message["view"]["disputant"] = heard_disputant();
  if (payload.is_null() && !machines_.empty()) {
    auto next = std::next(machines_.begin(), static_cast<std::ptrdiff_t>(sequence_ % machines_.size()));
    for (std::size_t count = 0; count < std::min(contacts_shared, machines_.size()); ++count) {
      message["contacts"].push_back(next->second.view.offer.contact);
      if (++next == machines_.end()) next = machines_.begin();
    }
  }
  return message;
}

void Peers::absorb(const json& envelope) {
  const std::string own = options_.cluster();
  const std::string cluster = envelope.value("cluster", "");
  if (own.empty() || cluster.empty()) throw std::runtime_error("it has not yet joined the cluster");
  const auto theirs = envelope.at("layout").get<Layout>();
  Acquaintance sender{envelope.at("view").get<View>(), envelope.at("process"), envelope.at("sequence"),
                      now()};
  if (cluster != own) {
    const Layout ours = layout();
    const bool leads = !theirs.splits.empty() && theirs.splits.back().id == cluster && goes_with(theirs);
    const bool follows = !ours.splits.empty() && ours.splits.back().id == own &&
                         is_taken_along(ours, sender.view.offer.machine, cluster, theirs);
    if (!leads && !follows) throw std::runtime_error("it belongs to another cluster");
  }
  adopt(theirs);
  const std::scoped_lock lock(mutex_);
  for (const json& contact : envelope.at("contacts")) contacts_.try_emplace(contact.get<std::string>());
  note_contact(sender.view.offer.machine, sender.view.offer.contact);
  Acquaintance& known = machines_[sender.view.offer.machine];
  if (known.process == sender.process && known.sequence > sender.sequence) return;
  if (stands_against(sender.view, theirs, layout_)) {
    opponents_[sender.view.offer.machine] = theirs;
  } else {
    opponents_.erase(sender.view.offer.machine);
  }
  if (known.refused || known.view != sender.view || sender.heard - known.heard > other_silence)
    pace_.quicken();
  known = std::move(sender);
}

Answer Peers::open(const std::string& contact, Instant sent, const Reply& reply) {
  if (reply.refused) {
    const std::scoped_lock lock(mutex_);
    for (auto& [machine, known] : machines_) {
      if (known.view.offer.contact == contact && known.heard < sent && !std::exchange(known.refused, true)) {
        pace_.quicken();
      }
    }
  }
  if (!reply.ok) return {std::nullopt, reply.maybe_delivered, reply.body};
  try {
    json message = decode(reply.body);
    absorb(message);
    if (message.contains("error")) return {std::nullopt, true, message.at("error")};
    return {std::move(message.at("payload")), true, ""};
  } catch (const std::exception& unusable) {
    return {std::nullopt, true, unusable.what()};
  }
}

std::vector<Answer> Peers::ask(const std::vector<Holder>& machines, const std::string& verb,
                               const json& question, Instant deadline) {
  json message = envelope(question);
  std::vector<Request> requests;
  std::vector<std::string> contacts;
  for (const Holder& holder : machines) {
    message["to"] = holder.machine;
    {
      const std::scoped_lock lock(mutex_);
      contacts.push_back(contact_of(holder));
    }
    requests.push_back({contacts.back(), verb, encode(message)});
  }
  const Instant sent = now();
  std::vector<Answer> answers;
  for (const Reply& reply : network_.call(std::move(requests), deadline)) {
    answers.push_back(open(contacts[answers.size()], sent, reply));
  }
  return answers;
}

Answer Peers::ask(const Holder& machine, const std::string& verb, const json& question, Instant deadline) {
  return std::move(ask(std::vector{machine}, verb, question, deadline).front());
}

void Peers::tell(const std::vector<Holder>& machines, const std::string& verb, const json& news) {
  const std::string body = encode(envelope(news));
  const std::scoped_lock lock(mutex_);
  for (const Holder& holder : machines) {
    network_.send({contact_of(holder), verb, body}, now() + greeting_limit, [](const Reply&) {});
  }
}

std::string Peers::answer(const std::string& request, const std::function<json(const json&)>& act) {
  try {
    const json message = decode(request);
    absorb(message);
    const std::string own = own_view_().offer.machine;
    const auto theirs = message.at("layout").get<Layout>();
    const auto is_opposed = [&] {
      return stands_against(own_view_(), layout_, theirs) &&
             (theirs.newer_than(layout_) || stands_against(message.at("view").get<View>(), theirs, layout_));
    };
    if (const std::scoped_lock lock(mutex_); is_rival(theirs) || is_opposed())
      throw std::runtime_error("the catalog has gone on elsewhere");
    if (message.value("to", own) != own) throw std::runtime_error("this is " + own);
    return encode(envelope(act(message.at("payload"))));
  } catch (const std::exception& failure) {
    json message = envelope(nullptr);
    message["error"] = failure.what();
    return encode(message);
  }
}

}  // namespace troth::catalog
