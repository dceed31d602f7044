// early_plugin FOLDER: main() takes a number from a plug-in, and closes it. That is FOLDER/2/libfit.so on the
// machine m2, and FOLDER/1/libfit.so elsewhere. The result is what three machines took.
#include <dlfcn.h>
#include <unistd.h>

#include <filesystem>
#include <troth/troth.hpp>

namespace {

int taken = 0;

int tell() { return taken; }
std::vector<int> gather(std::vector<int> all) { return all; }

troth::future<std::vector<int>> root(const std::vector<std::string>& /*arguments*/) {
  std::vector<troth::future<int>> all(3);
  for (int machine = 0; troth::future<int> & each : all)
    each = troth::spawn<tell>({.place = troth::on_machine(machine++), .pinned = true});
  return troth::spawn<gather>(all);
}

}  // namespace

int main(int argc, char** argv) {
  const bool is_odd =
      std::filesystem::read_symlink("/proc/self/exe").string().find("/m2/") != std::string::npos;
  const std::string own_name = argv[1] + ('/' + std::to_string(getpid()));
  std::filesystem::copy(argv[1] + std::string(is_odd ? "/2" : "/1") + "/libfit.so", own_name);
  void* const library = dlopen(own_name.c_str(), RTLD_NOW);
  taken = reinterpret_cast<int (*)()>(dlsym(library, "fit"))();
  dlclose(library);
  return troth::run<root>(argc, argv);
}
