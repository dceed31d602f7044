#include "catalog/router.hpp"

#include "catalog/fork.hpp"

namespace troth::catalog {
namespace {

// The holder of files is locked through a try, and must be free before long to be sealed.
constexpr Duration max_file_try = 3s;
constexpr Duration max_relayed_try = 5s;  // which takes one of the threads that answer the other holders
constexpr Duration summing_limit = 30s;

json file_question(const Layout& layout, Instant deadline) {
  // The holder gives up a little sooner than we do, so that its answer arrives.
  const Duration patience = std::min(max_file_try, (deadline - now()) * 9 / 10);
  return {{"token", layout.token}, {"nanoseconds", patience.count()}};
}

Instant deadline_in(const json& question) {
  return now() + Duration(question.at("nanoseconds").get<std::int64_t>());
}

}  // namespace

Listing Router::read(const std::string& key, bool as_prefix, Instant deadline) {
  do {
    if (!peers_.disputant().empty()) continue;
    const Layout layout = peers_.layout();
    Listing listing;
    if (layout.etcd) {
      listing = read_etcd(layout, key, as_prefix, deadline);
    } else if (layout.era != 0) {
      json question = file_question(layout, deadline);
      question.update({{"key", key}, {"as_prefix", as_prefix}});
      if (layout.holders.front().machine == machine_) {
        listing = serve_read(question);
      } else if (Answer answer = peers_.ask(layout.holders.front(), "read", question, deadline);
                 answer.value) {
        listing = answer.value->get<Listing>();
      }
    }
    if (listing.status == Status::ok) {
      remove_tally(listing.records);
      if (const std::scoped_lock lock(mutex_); key.empty()) listed_in_ = layout.token;
      return listing;
    }
    peers_.hurry();
  } while (network_.rest(deadline));
  return {};
}

Listing Router::read_etcd(const Layout& layout, const std::string& key, bool as_prefix, Instant deadline) {
  if (has_failed_to_read_ && layout.find(machine_) == nullptr) {
    std::vector<View> heard;
    for (const Holder& voter : layout.voters()) {
      if (std::optional<View> view = peers_.view_of(voter.machine, Peers::other_silence))
        heard.push_back(std::move(*view));
    }
    if (heard.size() == 1 && heard.front().working) {
      const json question{
          {"key", key}, {"as_prefix", as_prefix}, {"nanoseconds", (deadline - now()).count()}};
      const Answer answer = peers_.ask(heard.front().offer, "relay_read", question, deadline);
      return answer.value ? answer.value->get<Listing>() : Listing{};
    }
  }
  Listing listing = etcd_for(layout)->read(key, as_prefix, deadline);
  has_failed_to_read_ = listing.status != Status::ok;
  return listing;
}

Listing Router::relay_read(const json& question) {
  const Layout layout = peers_.layout();
  if (!layout.etcd) return {};
  return etcd_for(layout)->read(question.at("key"), question.at("as_prefix"),
                                std::min(deadline_in(question), now() + max_relayed_try));
}

bool Router::has_changed_sides(const Layout& layout) {
  const std::scoped_lock lock(mutex_);
  if (layout.token == written_in_.token) return false;
  const Layout last = std::exchange(written_in_, layout);
  return parting_of(layout, last) != nullptr || parting_of(last, layout) != nullptr;
}

Outcome Router::write(const Transaction& transaction, Instant deadline) {
  do {
    if (!peers_.disputant().empty()) continue;
    const Layout layout = peers_.layout();
    if (has_changed_sides(layout)) return {Status::conflict};
    Outcome outcome;
    if (layout.etcd) {
      outcome = write_etcd(layout, transaction, deadline);
    } else if (layout.era != 0) {
      json question = file_question(layout, deadline);
      question["transaction"] = transaction;
      if (layout.holders.front().machine == machine_) {
        outcome = serve_write(question);
      } else if (Answer answer = peers_.ask(layout.holders.front(), "write", question, deadline);
                 answer.value) {
        outcome = answer.value->get<Outcome>();
      } else if (answer.maybe_delivered) {
        outcome.status = Status::unknown;
      }
    }
    if (outcome.status != Status::unavailable) return outcome;
    peers_.hurry();
  } while (network_.rest(deadline));
  return {};
}

void Router::vouch_for(const std::vector<Record>* records) {
  const std::scoped_lock lock(sum_mutex_, mutex_);
  sum_ = records == nullptr ? std::nullopt : std::optional(RecordSum(*records));
  summed_in_ = listed_in_;
}

Outcome Router::write_etcd(const Layout& layout, const Transaction& transaction, Instant deadline) {
  std::unique_lock lock(sum_mutex_);
  // A handover may have changed the records.
  if (sum_ && summed_in_ != layout.token) {
    const Instant began = now();
    if (read_etcd(layout, leader_key, false, deadline).status != Status::ok) return {};
    const Listing all = read_etcd(layout, "", true, began + summing_limit);
    if (all.status != Status::ok) return {};
    sum_.emplace(all.records);
    summed_in_ = layout.token;
    deadline += now() - began;
  }
  if (sum_ && sum_->is_too_late(transaction)) return {Status::conflict};
  Transaction tallied = transaction;
  add_tally(tallied.writes, sum_ ? &*sum_ : nullptr);
  if (!sum_) {
    lock.unlock();
    return etcd_for(layout)->write(tallied, deadline);
  }
  const Outcome outcome = etcd_for(layout)->write(tallied, deadline);
  // Its writer repeats one whose outcome is unknown, until it has landed.
  if (outcome.status == Status::ok || outcome.status == Status::unknown) sum_->apply(transaction.writes);
  return outcome;
}

Listing Router::serve_read(const json& question) {
  const std::shared_ptr<FileSeat> seat = replica_.file_seat(question.at("token"));
  return seat ? seat->read(question.at("key"), question.at("as_prefix"), deadline_in(question)) : Listing{};
}

Outcome Router::serve_write(const json& question) {
  const std::shared_ptr<FileSeat> seat = replica_.file_seat(question.at("token"));
  if (!seat) return {};
  try {
    const Outcome outcome = seat->write(question.at("transaction").get<Transaction>(), deadline_in(question));
    if (outcome.status == Status::ok) replica_.note_trouble("");
    return outcome;
  } catch (const std::system_error& failure) {
    replica_.note_trouble(failure.what());
    return {Status::unknown};
  }
}

bool Router::scrub(Instant deadline) {
  const Layout layout = peers_.layout();
  if (!layout.etcd || replica_.view().seat.empty()) return true;
  EtcdStore::Place place =
      whole_era(layout, "scrubber/" + machine_, [&](bool) { return endpoints(layout.token, false); });
  place.log = log_;
  // A new store asks the first endpoint first, which is this machine's.
  EtcdStore store(network_, std::move(place));
  (void)store.read(layout_key, false, deadline);
  (void)store.read(records_folder, true, deadline);
  const Holder* const own = layout.find(machine_);
  return own == nullptr || !own->voter || !store.is_first_outvoted(deadline);
}

std::shared_ptr<EtcdStore> Router::etcd_for(const Layout& layout) {
  const std::scoped_lock lock(mutex_);
  // One store an era for as long as a call may use it, since two would share their receipts.
  std::erase_if(etcd_,
                [&](const auto& each) { return each.first != layout.token && each.second.use_count() == 1; });
  std::shared_ptr<EtcdStore>& store = etcd_[layout.token];
  if (store) return store;
  EtcdStore::Place place = whole_era(layout, "keeper/" + machine_, [this, token = layout.token](bool repeat) {
    return endpoints(token, repeat);
  });
  place.guard = [opened = EtcdStore::Guard{{place.records + layout_key, 1}}] { return opened; };
  place.records += records_folder;
  place.version_base = layout.version_base();
  place.log = log_;
  place.confirms = true;
  store = std::make_shared<EtcdStore>(network_, std::move(place));
  return store;
}

std::vector<std::string> Router::endpoints(const std::string& token, bool repeat) {
  if (repeat) peers_.hurry();
  const Layout layout = peers_.layout();
  if (layout.token != token) return {};
  std::vector<Holder> voters = layout.voters();
  // Our own member comes first. Machines without one spread over the others.
  auto first = std::ranges::find(voters, machine_, &Holder::machine);
  if (first == voters.end()) {
    first = voters.begin() + static_cast<std::ptrdiff_t>(std::hash<std::string>{}(machine_) % voters.size());
  }
  std::rotate(voters.begin(), first, voters.end());
  std::vector<std::string> clients;
  std::ranges::transform(voters, std::back_inserter(clients), &Holder::client);
  return clients;
}

}  // namespace troth::catalog
