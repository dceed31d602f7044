// It looks for libplugin.so in folders of its own. Its other build is linked to that library instead.
#include <dlfcn.h>

extern "C" int open_seed() {
  return *static_cast<int*>(dlsym(dlopen("libplugin.so", RTLD_NOW), "library_seed"));
}
