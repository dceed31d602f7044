// plugin_guest RELEASE LIBRARIES...: visits the nodes in turn until the file RELEASE exists. Each node opens,
// calls and closes the libraries in its own argument, which has commas between them.
#include <dlfcn.h>

#include <filesystem>
#include <sstream>
#include <thread>
#include <troth/troth.hpp>

namespace {

double call(const std::string& name) {
  void* const library = dlopen(name.c_str(), RTLD_NOW);
  if (library == nullptr) throw troth::user_error("cannot open " + name);
  const double value = reinterpret_cast<double (*)()>(dlsym(library, "third"))();
  dlclose(library);
  if (dlopen(name.c_str(), RTLD_NOW | RTLD_NOLOAD) != nullptr)
    throw troth::user_error(name + " is still open");
  return value;
}

troth::future<int> visit(const std::vector<std::string>& arguments, std::uint32_t round, int calls) {
  const auto nodes = static_cast<std::uint32_t>(arguments.size() - 1);
  if (round >= nodes && std::filesystem::exists(arguments.at(0))) return troth::ready(calls);
  std::istringstream names(arguments.at(1 + round % nodes));
  for (std::string name; std::getline(names, name, ',');) calls += call(name) > 0 ? 1 : 0;
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return troth::spawn<visit>({.place = troth::on_node(round + 1), .pinned = true}, arguments, round + 1,
                             calls);
}

troth::future<int> root(const std::vector<std::string>& arguments) {
  return troth::spawn<visit>({.place = troth::on_node(0), .pinned = true}, arguments, 0U, 0);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
