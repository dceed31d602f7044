// Any bytes must give a sound mesh or an InputError.
#include <cstdint>
#include <cstdlib>

#include "bem/input/read_mesh.hpp"
#include "bem/input/right_hand_side.hpp"
#include "bem/output/formats.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string bytes(data, data + size);
  const bem::Source source{"input", bytes};
  try {
    const std::array units{bem::Unit{}, bem::metres, bem::degrees};
    const bem::Mesh mesh = bem::read_mesh(source, {units[size % 3]});
    const std::string drawing = bem::vtu_geometry(mesh);
    constexpr std::string_view label = "NumberOfPoints=\"";
    const std::size_t points = std::stoul(drawing.substr(drawing.find(label) + label.size()));
    if (mesh.cells() == 0 || points < 3) std::abort();
  } catch (const bem::InputError&) {
  }
  try {
    const bem::Mesh square{{{0, 0, 0}, {1, 0, 0}, {1, 1, 0}, {0, 1, 0}}, {0, 1, 2, 0, 2, 3}};
    const bem::Columns columns = bem::read_right_hand_sides(source, square);
    if (columns.count == 0 || columns.values.size() != 2 * columns.count) std::abort();
  } catch (const bem::InputError&) {
  }
  return 0;
}
