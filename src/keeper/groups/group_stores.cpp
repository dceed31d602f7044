#include "keeper/groups/group_stores.hpp"

#include "folder/checked_note.hpp"

namespace troth::keeper {

namespace {

fs::path note_of(const Machine& machine, const std::string& store) {
  return machine.checkpoints.root() / store / "group";
}

Names stores_of(const Machine& machine, const std::string& job) {
  Names stores = machine.checkpoints.jobs();
  std::erase_if(stores, [&](const std::string& store) { return !store.starts_with(job + group_mark); });
  return stores;
}

// None if the note is missing, damaged or another life's.
std::optional<GroupOrder> noted_order(const Machine& machine, const std::string& store,
                                      const std::string& life) {
  try {
    const Json note = decode_checked(read_if_present(note_of(machine, store)).value_or("")).value_or(Json());
    return note.at("life") == life ? std::optional(note.at("order").get<GroupOrder>()) : std::nullopt;
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

GroupCopy copy_in(Machine& machine, const std::string& store, const std::string& life, bool rereads) {
  GroupCopy copy{noted_order(machine, store, life).value_or(GroupOrder()), machine.self.address, store};
  machine.checkpoints.reread(store, copy.checkpoint(), rereads ? Rereading::all : Rereading::changed);
  for (const SavedPart& part : machine.checkpoints.parts_of(store, copy.checkpoint()))
    copy.parts.insert(part.domain);
  return copy;
}

}  // namespace

void note_group(const Machine& machine, const std::string& store, const std::string& life,
                const GroupOrder& order) {
  const GroupOrder idle{
      .id = order.id,
      .bundles = order.bundles,
      .identity = order.identity,
      .holders = order.holders,
      .saved_tasks = order.saved_tasks,
      .signal = {.attempt = order.signal.committed.attempt, .committed = order.signal.committed}};
  replace_whole_file(note_of(machine, store), encode_checked({{"life", life}, {"order", idle}}));
}

std::vector<GroupOrder> orders_on_disk(Machine& machine, const Order& job) {
  std::vector<GroupOrder> orders;
  for (const std::string& store : stores_of(machine, job.submission.id)) {
    if (store.starts_with(group_store(job.submission.id, std::string(shelter_mark)))) continue;
    run_logged([&] {
      const std::optional<GroupOrder> order = noted_order(machine, store, job.life);
      order ? orders.push_back(*order) : machine.checkpoints.remove(store);
    });
  }
  return orders;
}

void remove_group_stores(Machine& machine, const std::string& job) {
  for (const std::string& store : stores_of(machine, job)) machine.checkpoints.remove(store);
}

std::vector<GroupCopy> list_group_copies(Machine& machine, const std::string& job, const std::string& life,
                                         bool rereads) {
  // The janitor may have yet to note the last commit.
  const auto noted = std::make_shared<std::promise<void>>();
  machine.janitor.post([noted] { noted->set_value(); });
  noted->get_future().wait();
  std::vector<GroupCopy> copies;
  for (const std::string& store : stores_of(machine, job)) {
    if (GroupCopy copy = copy_in(machine, store, life, rereads); !copy.parts.empty())
      copies.push_back(std::move(copy));
  }
  return copies;
}

GroupCopy shelter_group_part(Machine& machine, const std::string& job, const std::string& life,
                             const std::vector<GroupCopy>& sources, std::uint32_t part) {
  const GroupOrder& order = sources.at(0).order;
  const Checkpoint& checkpoint = order.signal.committed;
  if (GroupCopy own = copy_in(machine, plain_name(group_store(job, order.id)), life, true);
      own.checkpoint() == checkpoint && own.parts.contains(part))
    return own;
  // Beginning would delete the files of a part that is still arriving.
  static std::mutex one_at_a_time;
  const std::lock_guard lock(one_at_a_time);
  const std::string store = shelter_store(job, checkpoint);
  const std::string token = security::random_hex(8);
  (void)machine.checkpoints.begin_attempt(store, token, checkpoint);
  if (const std::string error = fetch_group_part(machine, store, token, sources, part); !error.empty()) {
    if (machine.checkpoints.parts_of(store, checkpoint).empty() &&
        machine.checkpoints.why_withheld(store, checkpoint).empty())
      machine.checkpoints.remove(store);
    throw Refusal(error);
  }
  note_group(machine, store, life, order);
  GroupCopy made = copy_in(machine, store, life, false);
  if (!made.parts.contains(part)) throw Refusal("its new copy has gone already");
  return made;
}

std::string fetch_group_part(const Machine& machine, const std::string& store, const std::string& token,
                             const std::vector<GroupCopy>& sources, std::uint32_t part) {
  std::string error = "no machine has it";
  for (const GroupCopy& source : sources) {
    if (!source.parts.contains(part)) continue;
    try {
      (void)machine.caller.call(source.address, "give_part",
                                {{"job", source.store},
                                 {"as", store},
                                 {"attempt", token},
                                 {"checkpoint", source.checkpoint()},
                                 {"part", part},
                                 {"address", machine.self.address}});
      return "";
    } catch (const std::exception& failure) {
      error = failure.what();
    }
  }
  return error;
}

}  // namespace troth::keeper
