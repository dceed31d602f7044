// Without FACTOR, a program that opens the plug-ins that it is given. With it, a plug-in whose task has the
// same name as every other's.
#include <dlfcn.h>

#include <troth/troth.hpp>

using Futures = std::vector<troth::future<long>>;

#ifdef FACTOR

long scale(long x) { return FACTOR * x; }
long add(long left, long right) { return left + right; }

// The first is the plain call.
extern "C" void start(Futures* results) {
  results->insert(results->end(), {troth::ready(scale(100)), troth::spawn<scale>(100),
                                   troth::parallel_reduce<scale, add>({100, 101})});
}

#else

namespace {

std::vector<void*> plugins;

Futures root(const std::vector<std::string>& /*arguments*/) {
  Futures results;
  for (void* plugin : plugins) reinterpret_cast<void (*)(Futures*)>(dlsym(plugin, "start"))(&results);
  return results;
}

}  // namespace

int main(int argc, char** argv) {
  const int scope = std::string_view(argv[1]) == "global" ? RTLD_GLOBAL : RTLD_LOCAL;
  for (int i = 2; i < argc; ++i) plugins.push_back(dlopen(argv[i], RTLD_NOW | scope));
  return troth::run<root>(argc, argv);
}

#endif
