// Named fault points: bugs that a simulator can switch on, to show that its checks would catch them.
//
//   if (!planted<"agent-left-asleep">) signals_.wake_agent();
//
// In the product a point is the constant false, so it compiles to nothing. In code built with TROTH_SIMULATED
// it is true if the variable TROTH_PLANT has its name. tests/sim/check-plants finds every point in the
// sources, and fails unless a simulator catches it.
#pragma once

#include <cstddef>

namespace troth {

template <std::size_t Size>
struct PlantName {
  consteval PlantName(const char (&name)[Size]) {
    for (std::size_t i = 0; i < Size; ++i) text[i] = name[i];
  }
  char text[Size]{};
};

#ifdef TROTH_SIMULATED
// Called once for each point, before main(). The simulator defines it.
bool enrol_plant(const char* name);

template <PlantName Name>
inline const bool planted = enrol_plant(Name.text);
#else
template <PlantName Name>
constexpr bool planted = false;
#endif

}  // namespace troth
