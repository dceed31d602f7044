// environment_guest GATE NAME...: once the path GATE exists, returns what each machine has of those
// variables, which it finds without getenv(). The name "noon" stands for the local hour at noon UTC on 1 July
// 2020.
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <troth/troth.hpp>

namespace {

using Words = std::vector<std::string>;

std::string value_of(const std::string& name) {
  if (name == "noon") {
    const std::time_t noon = 1'593'604'800;
    std::tm local{};
    return std::to_string(localtime_r(&noon, &local)->tm_hour);
  }
  for (char** each = environ; *each != nullptr; ++each) {
    if (!std::string_view(*each).starts_with(name + '=')) continue;
    std::string value;
    for (const char byte : std::string_view(*each + name.size() + 1))
      value += byte > 0 ? std::string{byte} : '%' + std::to_string(static_cast<unsigned char>(byte));
    return value;
  }
  return "unset";
}

// The result is then printed as JSON.
Words look(const Words& arguments) {
  while (!std::filesystem::exists(arguments.at(0))) usleep(10'000);
  Words values;
  for (const std::string& name : std::span(arguments).subspan(1))
    values.push_back('"' + value_of(name) + '"');
  return values;
}

std::vector<troth::future<Words>> root(const Words& arguments) {
  const auto on = [](unsigned index) {
    return troth::hints{.place = troth::on_machine(index), .pinned = true};
  };
  return {troth::spawn<look>(on(0), arguments), troth::spawn<look>(on(1), arguments)};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
