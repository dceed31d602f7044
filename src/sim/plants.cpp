#include "sim/plants.hpp"

#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "base/plant.hpp"

namespace troth {
namespace {

constinit bool has_wanted_plant = false;

const char* wanted_plant() {
  const char* const name = std::getenv("TROTH_PLANT");
  return name != nullptr ? name : "";
}

}  // namespace

bool enrol_plant(const char* name) {
  const bool is_wanted = std::strcmp(name, wanted_plant()) == 0;
  has_wanted_plant |= is_wanted;
  return is_wanted;
}

std::string sim::planting_prefix() {
  const std::string name = wanted_plant();
  if (name.empty()) return "";
  if (has_wanted_plant) return "TROTH_PLANT=" + name + " ";
  (void)std::fprintf(stderr, "This program has no fault point named %s.\n", name.c_str());
  std::exit(2);
}

}  // namespace troth
