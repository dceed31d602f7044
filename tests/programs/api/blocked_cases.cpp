// A node's promises, values and queued tasks stay within others' reach while none of its workers can run.
#include <filesystem>
#include <fstream>
#include <thread>

#include "cases.hpp"

namespace {

constexpr std::uint32_t victim = 1;

// Files carry the signals, so that they owe nothing to the runtime.
void raise_flag(const std::string& folder, const std::string& name) {
  std::ofstream(folder + '/' + name) << name;
}

void block_until(const std::string& folder, const std::string& name) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!std::filesystem::exists(folder + '/' + name)) {
    expect(std::chrono::steady_clock::now() < deadline, "gave up waiting for " + name);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void block_worker(const std::string& folder, int worker) {
  raise_flag(folder, "blocked-" + std::to_string(worker));
  block_until(folder, "release");
}

// All of these were made on the victim.
struct Holdings {
  future<long> small;
  future<buffer<long>> large;
  future<long> unset;
  std::vector<future<std::uint32_t>> queued;
};

task<> use_holdings(std::string folder, Holdings held, promise<long> duty) {
  block_until(folder, "blocked-0");
  std::vector<future<long>> early_readers;
  for (std::uint32_t node = 0; node < troth::nodes(); ++node) {
    if (node == victim) continue;
    early_readers.push_back(spawn<same<long>>(on(node), held.unset));
    expect_equal(co_await spawn<same<long>>(on(node), held.small), 11);
    expect(co_await spawn<counts_from>(on(node), held.large, 12L));
  }
  spawn<set_to<long>>(on(troth::nodes() - 1), std::move(duty), 13L);
  for (const auto& reader : early_readers) expect_equal(co_await reader, 13);
  for (const auto& thief : held.queued) expect(co_await thief != victim);
  raise_flag(folder, "release");
}

task<> hold_and_block(std::string folder, int workers) {
  std::vector<future<void>> others;
  for (int worker = 1; worker < workers; ++worker)
    others.push_back(spawn<block_worker>(on(victim), folder, worker));
  for (int worker = 1; worker < workers; ++worker) block_until(folder, "blocked-" + std::to_string(worker));

  promise<long> duty;
  Holdings held{ready(11L), ready(counting(200'000, 12)), duty.get_future(), {}};
  const future<long> own_reader = spawn<same<long>>(on(victim), held.unset);
  held.queued.resize(100);
  for (auto& one : held.queued) one = spawn<node_index>({.place = troth::anywhere()});
  others.push_back(spawn<use_holdings>(on(0), folder, held, std::move(duty)));
  block_worker(folder, 0);

  expect_equal(co_await own_reader, 13);
  for (const auto& other : others) co_await other;
}

// Arguments: an empty folder, and the workers of each node. Requires: three nodes or more.
SPECIAL_CASE(others_attach_set_read_and_steal_while_a_node_is_blocked) {
  expect(troth::nodes() >= 3);
  co_await spawn<hold_and_block>(on(victim), arguments.at(0), std::stoi(arguments.at(1)));
}

}  // namespace
