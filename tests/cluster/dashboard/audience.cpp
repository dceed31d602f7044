// A job to watch. Usage: audience UNTIL ERROR LABEL...
//
// Its even nodes work, and its odd ones are idle, until the path UNTIL exists. Meanwhile each LABEL is a
// promise that tasks on every node wait for: the first has 100 readers a node, the next 50, and so on. Then
// the job fails with ERROR, unless that is empty.
#include <chrono>
#include <filesystem>
#include <thread>
#include <troth/troth.hpp>

namespace {

troth::future<bool> work(const std::string& until) {
  // Sleeping counts as work, and leaves the cores to other tests.
  std::this_thread::sleep_for(std::chrono::milliseconds(5 + troth::nodes() / 10));
  return std::filesystem::exists(until) ? troth::ready(true) : troth::spawn<work>({.pinned = true}, until);
}

[[gnu::noinline]] void give_up(const std::vector<std::string>& /*args*/) { std::abort(); }

void hear(bool /*news*/) {}

void seat_readers(const std::vector<troth::future<bool>>& news) {
  for (std::size_t rank = 0; rank < news.size(); ++rank) {
    for (std::size_t reader = 0; reader < 100 / (rank + 1); ++reader)
      troth::spawn<hear>({.pinned = true}, news[rank]);
  }
}

troth::task<std::string> root(std::vector<std::string> args) {
  std::vector<troth::promise<bool>> promises;
  std::vector<troth::future<bool>> news;
  for (std::size_t index = 2; index < args.size(); ++index) {
    promises.push_back(troth::promise<bool>({.label = args[index]}));
    news.push_back(promises.back().get_future());
  }
  std::vector<troth::future<bool>> workers;
  for (std::uint32_t node = 0; node < troth::nodes(); ++node) {
    troth::spawn<seat_readers>({.priority = -1, .place = troth::on_node(node), .pinned = true}, news);
    if (node % 2 == 0)
      workers.push_back(troth::spawn<work>({.place = troth::on_node(node), .pinned = true}, args.at(0)));
  }
  for (const troth::future<bool>& worker : workers) co_await worker;
  for (troth::promise<bool>& promise : promises) promise.set_value(true);
  if (args.at(1) == "abort") co_await troth::spawn<give_up>(args);
  if (!args.at(1).empty()) throw std::runtime_error(args[1]);
  co_return "over";
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
