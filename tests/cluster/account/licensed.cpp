// Usage: licensed FOLDER. It starts only where FOLDER has a file of the machine's name. Its one task that
// works adds that name to FOLDER/log, and the job ends when the message "end" comes.
#include <filesystem>
#include <fstream>
#include <troth/troth.hpp>

namespace {

// Nodes run in MACHINE/work/ATTEMPT/scratch.
std::string machine() {
  return std::filesystem::current_path().parent_path().parent_path().parent_path().filename();
}

std::size_t size_of(const troth::buffer<char>& message) { return message.size(); }

troth::future<std::size_t> root(const std::vector<std::string>& arguments) {
  std::ofstream(arguments.at(0) + "/log", std::ios::app) << machine() << '\n';
  return troth::spawn<size_of>(troth::receive("end"));
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2 || !std::filesystem::exists(std::filesystem::path(argv[1]) / machine())) return 1;
  return troth::run<root>(argc, argv);
}
