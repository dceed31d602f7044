// NumPy's array format, versions 1 to 3: a vector or a matrix of numbers, in either order and endianness.
#include <algorithm>
#include <cstring>
#include <regex>

#include "bem/input/right_hand_side.hpp"

namespace bem {
namespace {

constexpr std::size_t longest_header = 1000;

template <class Stored>
double load(const char* bytes, bool big_endian) {
  std::array<char, sizeof(Stored)> ordered{};
  std::memcpy(ordered.data(), bytes, sizeof(Stored));
  if (big_endian) std::ranges::reverse(ordered);
  return static_cast<double>(std::bit_cast<Stored>(ordered));
}

struct Type {
  std::string_view code;
  std::size_t size;
  double (*load)(const char*, bool);
};

constexpr std::array<Type, 13> types{{{"f8", 8, load<double>},
                                      {"f4", 4, load<float>},
                                      {"c16", 16, load<double>},
                                      {"c8", 8, load<float>},
                                      {"i8", 8, load<std::int64_t>},
                                      {"i4", 4, load<std::int32_t>},
                                      {"i2", 2, load<std::int16_t>},
                                      {"i1", 1, load<std::int8_t>},
                                      {"u8", 8, load<std::uint64_t>},
                                      {"u4", 4, load<std::uint32_t>},
                                      {"u2", 2, load<std::uint16_t>},
                                      {"u1", 1, load<std::uint8_t>},
                                      {"b1", 1, load<std::uint8_t>}}};

// Splits the file into its header, which is a Python dictionary, and its data.
std::pair<std::string, std::string_view> split_header(const Source& source) {
  const std::string_view bytes = source.bytes;
  if (bytes.size() < 12 || bytes[6] < 1 || bytes[6] > 3)
    source.fail(0, "not a .npy file of version 1, 2 or 3");
  const std::size_t start = bytes[6] == 1 ? 10 : 12;
  const auto length = static_cast<std::size_t>(bytes[6] == 1 ? load<std::uint16_t>(&bytes[8], false)
                                                             : load<std::uint32_t>(&bytes[8], false));
  if (length > bytes.size() - start) source.fail(0, "the file is cut short in its header");
  return {std::string(bytes.substr(start, std::min(length, longest_header))), bytes.substr(start + length)};
}

}  // namespace

Columns read_npy(const Source& source) {
  const auto [header, data] = split_header(source);
  std::smatch type_match;
  std::smatch shape;
  std::regex_search(header, type_match, std::regex(R"('descr': *'([<>|=])(\w+)')"));
  const auto* const type = std::ranges::find(types, type_match.str(2), &Type::code);
  if (type == types.end())
    source.fail(0, "the array does not hold plain numbers; save it as float64 or complex128");
  if (!std::regex_search(header, shape, std::regex(R"('shape': *\((\d{1,9})L?, *(\d{1,9})?L?,? *\))"))) {
    source.fail(0, "the array must have the shape (rows,) or (rows, right-hand sides)");
  }
  const bool big_endian = type_match.str(1) == ">";
  const bool by_columns = std::regex_search(header, std::regex("'fortran_order': *True"));

  Columns columns{.rows = std::stoul(shape.str(1)),
                  .count = shape[2].matched ? std::stoul(shape.str(2)) : 1,
                  .is_complex = type->code.front() == 'c'};
  const std::size_t total = columns.rows * columns.count;
  if (total == 0) source.fail(0, "the array is empty");
  if (total > max_solution_values)
    source.fail(0, "the array has {} values and the limit is {}", total, max_solution_values);
  if (data.size() != total * type->size) {
    source.fail(0, "the header promises {} bytes of data, but {} follow", total * type->size, data.size());
  }
  columns.values.resize(total);
  for (std::size_t index = 0; index < total; ++index) {
    const char* const stored = &data[index * type->size];
    const std::size_t target =
        by_columns ? index : index % columns.count * columns.rows + index / columns.count;
    columns.values[target] = {type->load(stored, big_endian),
                              columns.is_complex ? type->load(stored + type->size / 2, big_endian) : 0};
  }
  return columns;
}

}  // namespace bem
