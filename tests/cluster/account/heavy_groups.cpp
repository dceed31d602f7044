// Usage: heavy_groups FILE. Three groups each wait for FILE, add a line to FILE.log and return 12 MB.
#include <filesystem>
#include <fstream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Field = std::vector<char>;

Field solve(const std::string& file, char index) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  std::ofstream(file + ".log", std::ios::app) << "solved\n";
  return Field(12'000'000, index);
}

std::size_t count_fields(const std::vector<Field>& fields) { return fields.size(); }

troth::future<std::size_t> root(const std::vector<std::string>& arguments) {
  std::vector<troth::future<Field>> fields;
  for (const std::uint64_t index : {0U, 1U, 2U}) {
    fields.push_back(troth::spawn<solve>({.team = troth::part(index, 3), .group = true}, arguments.at(0),
                                         static_cast<char>(index)));
  }
  return troth::spawn<count_fields>(fields);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
