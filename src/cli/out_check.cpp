#include "cli/out_check.hpp"

#include <unistd.h>

#include <future>

namespace troth::cli {

namespace {

constexpr std::chrono::seconds patience{20};  // a mount that hangs gives no error

// The writer's, since the folder may not be shared.
std::string address_to_ask(Client& client, const std::string& writer) {
  std::string address;
  const Json status = client.call("status", {{"jobs", false}});
  for (const Json& machine : status.at("machines")) {
    if (machine.at("state") == "up" && (address.empty() || machine.at("name") == writer))
      address = machine.at("address");
  }
  return address;
}

}  // namespace

void check_out_folder(Client& client, Json& job) {
  if (job.at("state") != "done" || job.value("/out/machine"_json_pointer, "").empty()) return;
  Json& out = job["out"];
  const Json request{{"only_looks", true},
                     {"folder", out.at("folder")},
                     {"life", job.at("life")},
                     {"result", job.at("result_blob")},
                     {"account", ::geteuid()}};
  try {
    std::packaged_task<Json()> look(
        [tls = client.tls(), address = address_to_ask(client, out["machine"]), request] {
          return keeper::Connection(tls, address).call("write_out", request);
        });
    std::future<Json> answer = look.get_future();
    std::thread(std::move(look)).detach();
    if (answer.wait_for(patience) != std::future_status::ready)
      throw std::runtime_error("it does not answer");
    const std::string found = answer.get().at("error");
    auto& error = out.at("error").get_ref<std::string&>();
    if (error.find(found) == std::string::npos) error += (error.empty() ? "" : "\ntroth: ") + found;
  } catch (const std::runtime_error& error) {
    remark("troth: no machine could see whether {} still has this result's files: {}\n",
           out["folder"].get<std::string>(), error.what());
  }
}

}  // namespace troth::cli
