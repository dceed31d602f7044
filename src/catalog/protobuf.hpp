// Reads Protocol Buffers, as far as etcd's files need.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string_view>
#include <vector>

namespace troth::catalog {

inline std::optional<std::uint64_t> take_number(std::string_view& input) {
  std::uint64_t number = 0;
  for (unsigned shift = 0; shift < 64 && !input.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(input.front());
    input.remove_prefix(1);
    number |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  return std::nullopt;
}

struct Field {
  std::uint64_t id = 0;
  std::uint64_t number = 0;
  std::optional<std::string_view> bytes;  // in place of a number
};

// None if the input does not begin with a number or with bytes.
inline std::optional<Field> take_field(std::string_view& input) {
  const auto tag = take_number(input);
  const auto value = take_number(input);
  if (!tag || !value) return std::nullopt;
  if (*tag % 8 == 0) return Field{*tag / 8, *value};
  if (*tag % 8 != 2 || *value > input.size()) return std::nullopt;
  const Field field{*tag / 8, 0, input.substr(0, *value)};
  input.remove_prefix(*value);
  return field;
}

// One message. A field that it lacks is 0 or empty.
class Fields {
 public:
  // Throws std::out_of_range if it is malformed.
  explicit Fields(std::string_view input) {
    while (!input.empty()) {
      const std::optional<Field> field = take_field(input);
      if (!field) throw std::out_of_range("a message of etcd's is malformed");
      fields_.push_back(*field);
    }
  }

  [[nodiscard]] std::uint64_t number(std::uint64_t id) const {
    for (const Field& field : fields_) {
      if (field.id == id) return field.number;
    }
    return 0;
  }

  [[nodiscard]] std::vector<std::string_view> repeated(std::uint64_t id) const {
    std::vector<std::string_view> all;
    for (const Field& field : fields_) {
      if (field.id == id && field.bytes) all.push_back(*field.bytes);
    }
    return all;
  }

  [[nodiscard]] std::string_view bytes(std::uint64_t id) const {
    const std::vector<std::string_view> all = repeated(id);
    return all.empty() ? "" : all.front();
  }

  [[nodiscard]] Fields message(std::uint64_t id) const { return Fields(bytes(id)); }

 private:
  std::vector<Field> fields_;
};

}  // namespace troth::catalog
