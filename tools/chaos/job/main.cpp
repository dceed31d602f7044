// Usage: chaos_job KIND SEED ROUNDS WIDTH NAP_MS [INPUT [GATE]], where an INPUT of - is none
#include <stdexcept>
#include <vector>

#include "jobs.hpp"

namespace {

troth::future<troth::report> root(const std::vector<std::string>& args) {
  const std::string& kind = args.at(0);
  const chaos::Shape shape{std::stoull(args.at(1)), std::stoull(args.at(2)), std::stoull(args.at(3)),
                           std::stoull(args.at(4))};
  const auto word = [&](std::size_t index) {
    return index < args.size() && args[index] != "-" ? args[index] : std::string();
  };
  if (kind == "graph") return troth::spawn<chaos::graph>(shape, word(5), word(6));
  if (kind == "tree") return troth::spawn<chaos::trees>(shape);
  if (kind == "clock") return troth::spawn<chaos::clock_readings>(shape);
  if (kind == "hermits") return troth::spawn<chaos::hermits>(shape, word(6));
  if (kind == "systems") return troth::spawn<chaos::systems>(shape, std::string(), word(6));
  if (kind.starts_with("systems-"))
    return troth::spawn<chaos::systems>(shape, kind.substr(kind.find('-') + 1), word(6));
  if (kind == "driver") return troth::spawn<chaos::driver>(shape);
  if (kind == "vigil") return troth::spawn<chaos::vigil>(shape);
  if (kind == "saga") return troth::spawn<chaos::saga>(shape);
  if (kind == "hoard") return troth::spawn<chaos::hoard>(shape);
  if (kind == "sharers") return troth::spawn<chaos::sharers>(shape);
  if (kind == "in-place") return troth::spawn<chaos::in_place>(shape);
  if (kind == "scan") return troth::spawn<chaos::scan>(shape, word(5));
  if (kind == "talk") return troth::spawn<chaos::talk>(shape);
  if (kind == "medley") return troth::spawn<chaos::medley>(shape, word(5));
  if (kind == "crash") return troth::spawn<chaos::crash>(shape);
  if (kind == "diverge") return troth::spawn<chaos::replays_differently>(shape);
  if (kind == "twice") return troth::spawn<chaos::set_twice>(shape);
  if (kind == "drop") return troth::spawn<chaos::drop_promise>(shape);
  if (kind == "deadlock") return troth::spawn<chaos::deadlock>(shape);
  throw std::invalid_argument("no such kind of job: " + kind);
}

}  // namespace

int main(int argc, char** argv) {
  chaos::let_watches_linger();
  return troth::run<root>(argc, argv);
}
