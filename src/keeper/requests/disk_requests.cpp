#include "keeper/requests/disk_requests.hpp"

#include <algorithm>
#include <random>

namespace troth::keeper {

namespace {

constexpr std::size_t most_asked = 5;
constexpr Duration trial_patience = std::chrono::seconds(4);

Names some_others_that_are_up(const Machine& machine, const Tree& tree) {
  Names addresses;
  for (const auto& [key, entry] : tree.board().items()) {
    if (key.starts_with(member_prefix) && entry.at("state") == "up" &&
        entry.at("address") != machine.self.address)
      addresses.push_back(entry.at("address"));
  }
  std::ranges::shuffle(addresses, std::minstd_rand(std::random_device()()));
  addresses.resize(std::min(addresses.size(), most_asked));
  return addresses;
}

// One whose trial is still under way at the end is no quicker.
std::optional<std::vector<DiskPace>> ask_others(Machine& machine, const Tree& tree, std::size_t folder) {
  std::vector<std::future<DiskPace>> answers;
  for (const std::string& address :
       machine.loop.ask([&] { return some_others_that_are_up(machine, tree); })) {
    const auto call = std::make_shared<std::packaged_task<DiskPace()>>([&machine, address, folder] {
      return machine.caller.call(address, "try_disk", {{"folder", folder}}).get<DiskPace>();
    });
    answers.push_back(call->get_future());
    in_background([call] { (*call)(); });
  }
  if (answers.empty()) return std::nullopt;
  std::vector<DiskPace> paces;
  const Instant deadline = now() + trial_patience;
  for (std::future<DiskPace>& answer : answers) {
    try {
      const bool is_in_time = answer.wait_for(deadline - now()) == std::future_status::ready;
      paces.push_back(is_in_time ? answer.get() : DiskPace{.fails = true});
    } catch (const std::runtime_error&) {
      continue;  // that says nothing about its disk
    }
  }
  return paces;
}

}  // namespace

void add_disk_requests(RequestTable& table, Machine& machine, const Tree& tree) {
  table.add("try_disk",
            [&machine](const Json& request) -> Json { return machine.disk.pace_of(request.at("folder")); });
  machine.disk.compare_with({.ask = std::bind_front(ask_others, std::ref(machine), std::cref(tree)),
                             .keepers_on_host = std::max<std::size_t>(machine.config.machines_on_host, 1)});
}

}  // namespace troth::keeper
