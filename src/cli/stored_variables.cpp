#include "cli/stored_variables.hpp"

#include <thread>

#include "control/variables_file.hpp"
#include "folder/blob_store.hpp"

namespace troth::cli {

std::string name_of_variables(keeper::Submission job) {
  keeper::withdraw_variables(job);
  return keeper::kept_name(job.id, job.inputs.at(keeper::variables_input));
}

void await_release_of_variables(Client& client, const Names& names) try {
  using namespace std::chrono_literals;
  const Json machines = client.try_call("status", {{"jobs", false}}, 2s).at("machines");
  for (const Instant deadline = keeper::now() + 10s; keeper::now() < deadline;
       std::this_thread::sleep_for(50ms)) {
    std::atomic<bool> is_kept = false;
    client.for_each_machine(machines, [&](const std::string&, keeper::Connection& machine) {
      if (!machine.call("sound_among", {{"names", names}}).at("names").empty()) is_kept = true;
    });
    if (!is_kept) return;
  }
  remark("troth: the job's variables stay in {} until that cluster next runs\n", client.dir().string());
} catch (const std::exception& error) {
  remark("troth: {}\n", error.what());
}

}  // namespace troth::cli
