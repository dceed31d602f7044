// A keeper's use of the catalog and nothing else, for tests that kill, pause and restart it.
//
// It takes its options as one JSON argument, prints its contact, and then answers one JSON request a line.
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <iostream>
#include <syncstream>

#include "catalog/service.hpp"
#include "catalog/table.hpp"

namespace troth::catalog {
namespace {

json serve(Service& service, const json& request) {
  const Timeout timeout(request.value("timeout_ms", 0));
  const std::string verb = request.at("verb");
  if (verb == "list") return service.store().list(request.at("prefix"), timeout);
  if (verb == "commit") return service.store().commit(request.get<Transaction>(), timeout);
  if (verb == "introduce") service.introduce(request.at("contact"));
  if (verb == "vouch") {
    const Listing all = service.store().list("", timeout);
    service.vouch_for(all.records, {.ask = [](Whom) { return std::nullopt; }});
    return all;
  }
  if (verb == "stay_aloof") service.set_aloof(true);
  if (verb == "begin_leaving") service.begin_leaving();
  if (verb == "end_era") service.end_era(service.health().era);
  if (verb == "give_up_on") (void)service.give_up_on(request.at("machines"), false);
  if (verb == "note_forgotten") service.note_forgotten(request.at("machines"));
  const Health health = service.health();
  return {{"backend", health.backend},
          {"holders", health.holders},
          {"problem", health.problem},
          {"era", health.era}};
}

void run(const json& given) {
  const std::map<std::string, Start> starts{
      {"create", Start::create}, {"resume", Start::resume}, {"join", Start::join}};
  const std::string name = given.at("name");
  const auto log = [&](const std::string& line) {
    std::osyncstream(std::cerr) << name << ": " << line << '\n';
  };
  const std::filesystem::path credentials = given.at("credentials").get<std::string>();
  Service service(std::filesystem::exists(credentials) ? security::Credentials::load(credentials)
                                                       : security::Credentials::create(credentials),
                  {.dir = given.at("dir").get<std::string>(),
                   .machine = name,
                   .address = given.at("address"),
                   .start = starts.at(given.at("start")),
                   .expected_machines = given.at("expected"),
                   .etcd_program = given.at("etcd"),
                   .log = log});
  std::osyncstream(std::cout) << service.contact() << '\n' << std::flush_emit;
  boost::asio::thread_pool threads(16);
  for (std::string line; std::getline(std::cin, line);) {
    boost::asio::post(threads, [&service, request = json::parse(line)] {
      json answer = serve(service, request);
      answer["id"] = request.at("id");
      std::osyncstream(std::cout) << answer << '\n' << std::flush_emit;
    });
  }
  service.stop();
  threads.join();
}

}  // namespace
}  // namespace troth::catalog

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: catalog_machine OPTIONS_AS_JSON");
  std::cin.tie(nullptr);
  troth::catalog::run(nlohmann::json::parse(argv[1]));
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}
