// Titles and comments are free text, so nothing is taken from them. But one that states a unit, a sign or a
// no-data marker must agree with how the file is read, or is an error that quotes it.
#pragma once

#include <span>

#include "bem/input/read_mesh.hpp"

namespace bem {

inline constexpr std::size_t longest_remark = 400;  // In a message.

class Remarks {
 public:
  // The options that messages name are for the kind of file.
  enum class Kind : std::uint8_t { bathymetry, mesh, receivers };

  // A unit that the file is read in, and who chose it.
  enum class By : std::uint8_t { nobody, header, user };
  struct Choice {
    Unit unit;
    By by;
  };

  Remarks(const Source& source, Kind kind) : source_(source), kind_(kind) {}

  void add(std::span<const Line> lines);

  void check_units(const Choice& plan, const Choice& height, bool may_be_degrees) const;
  // With `is_doubtful`, a remark on the sign must also be understood.
  void check_sign(Vertical used, bool is_doubtful) const;
  // `points` have their heights as in the file.
  void check_markers(std::span<const Point> points) const;

  // The last remark that has the flag, or a line of number 0.
  [[nodiscard]] Line find(bool Meaning::*flag) const;

  [[noreturn]] void refuse(const Line& line, std::string_view fault, std::string_view options = {}) const;

 private:
  struct Remark {
    Line line;
    Meaning meaning;
  };

  Source source_;
  Kind kind_;
  std::vector<Remark> remarks_;
};

}  // namespace bem
