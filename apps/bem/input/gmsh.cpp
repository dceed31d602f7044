// Gmsh's formats 2.2 and 4.1, as text or little-endian binary. Triangles are kept in the order of the file.
#include <algorithm>
#include <cmath>
#include <cstring>
#include <unordered_map>

#include "bem/input/read_mesh.hpp"

namespace bem {
namespace {

struct ElementKind {
  std::size_t nodes;
  int dimension;
};

// Indexed by Gmsh's element type, up to the second-order ones.
constexpr std::array<ElementKind, 20> element_kinds{
    {{0, 0}, {2, 1},  {3, 2},  {4, 2},  {4, 3},  {8, 3}, {6, 3}, {5, 3},  {3, 1},  {6, 2},
     {9, 2}, {10, 3}, {27, 3}, {18, 3}, {14, 3}, {1, 0}, {8, 2}, {20, 3}, {15, 3}, {13, 3}}};
constexpr std::size_t linear_triangle = 2;
constexpr std::size_t quadratic_triangle = 9;

class GmshReader {
 public:
  explicit GmshReader(const Source& source) : source_(source), lines_(source) {}

  Mesh read() {
    while (const auto line = lines_.next()) {
      const std::string section = lower_case(trim(*line));
      if (section == "$meshformat") {
        read_format();
      } else if (section == "$nodes") {
        version_ == 2 ? read_nodes_2() : read_nodes_4();
      } else if (section == "$elements") {
        version_ == 2 ? read_elements_2() : read_elements_4();
      } else {
        continue;
      }
      const auto end = lines_.next();
      if (next_word_ < words_.size() || !end || lower_case(trim(*end)) != "$end" + section.substr(1)) {
        fail("{} does not end where its count says; the count is wrong or the file is cut short",
             quote(*line));
      }
    }
    if (mesh_.corners.empty()) source_.fail(0, "the mesh has no triangles; mesh the surface with `gmsh -2`");
    check_triangles(source_, mesh_, triangle_lines_);
    return std::move(mesh_);
  }

 private:
  [[nodiscard]] std::size_t line() const { return binary_ ? 0 : lines_.number(); }

  template <class... Arguments>
  [[noreturn]] void fail(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    source_.fail(line(), format, std::forward<Arguments>(arguments)...);
  }

  double text_number() {
    while (next_word_ == words_.size()) {
      const auto text = lines_.next();
      if (!text) fail("the file ends in the middle of a section");
      split(*text, ' ', words_);
      next_word_ = 0;
    }
    const std::string_view word = words_[next_word_++];
    if (word.starts_with('$')) fail("{} comes too early; the section is shorter than its count", quote(word));
    const auto value = parse_number(word);
    if (!value || !std::isfinite(*value)) fail("{} is not a finite number", quote(word));
    return *value;
  }

  // The next number, which a binary file stores as a `Stored`.
  template <class Stored>
  double number() {
    if (!binary_) return text_number();
    const auto bytes = lines_.take(sizeof(Stored));
    if (!bytes) fail("the file ends in the middle of a section");
    Stored value{};
    std::memcpy(&value, bytes->data(), sizeof value);
    return static_cast<double>(value);
  }

  [[nodiscard]] std::size_t whole(double value) const {
    if (!(value >= 0 && value < 0x1p53) || value != std::floor(value))
      fail("{} is not a count or a tag", value);
    return static_cast<std::size_t>(value);
  }
  std::size_t small() { return whole(number<std::int32_t>()); }
  std::size_t large() { return whole(number<std::uint64_t>()); }
  std::size_t tag() { return version_ == 2 ? small() : large(); }

  // In a text file each node and element has a line to itself, so a lost number cannot shift the rest.
  void end_record() const {
    if (next_word_ < words_.size()) fail("this line has too many numbers, or the one before has too few");
  }

  void read_format() {
    const double version = text_number();
    if (!(version >= 2 && version <= 2.2) && version != 4.1) {
      fail("Gmsh format {} is not supported; save as 4.1 or 2.2", version);
    }
    version_ = static_cast<int>(version);
    const bool binary = text_number() != 0;
    const double size = text_number();
    binary_ = binary;
    if (binary && (size != 8 || number<std::int32_t>() != 1)) {
      fail("only 64-bit little-endian binary files are supported; save as text");
    }
  }

  void limit_nodes(std::size_t more) const {
    const std::size_t count = index_of_.size() + more;
    if (count > max_points) fail("the mesh has {} nodes and the limit is {}", count, max_points);
  }

  void add_tag(std::size_t node) {
    if (!index_of_.emplace(node, index_of_.size()).second) fail("node {} is defined twice", node);
  }

  void read_point(std::size_t parameters) {
    mesh_.points.push_back({number<double>(), number<double>(), number<double>()});
    for (; parameters > 0; --parameters) number<double>();
    end_record();
  }

  void read_nodes_2() {
    const std::size_t count = whole(text_number());
    limit_nodes(count);
    for (std::size_t node = 0; node < count; ++node) {
      add_tag(tag());
      read_point(0);
    }
  }

  // The first line of a 4.1 section: blocks, entries, least tag and greatest tag.
  std::size_t read_block_count() {
    const std::size_t blocks = large();
    for (int skipped = 0; skipped < 3; ++skipped) number<std::uint64_t>();
    return blocks;
  }

  void read_nodes_4() {
    for (std::size_t blocks = read_block_count(); blocks > 0; --blocks) {
      const std::size_t dimension = small();
      number<std::int32_t>();
      const bool parametric = small() != 0;
      const std::size_t count = large();
      limit_nodes(count);
      for (std::size_t node = 0; node < count; ++node) add_tag(tag());
      for (std::size_t node = 0; node < count; ++node) read_point(parametric ? dimension : 0);
    }
  }

  void read_element_nodes(std::size_t type) {
    if (type == 0 || type >= element_kinds.size()) {
      fail("element type {} is not supported; mesh with `gmsh -2 -order 1`", type);
    }
    const bool triangle = type == linear_triangle || type == quadratic_triangle;
    if (!triangle && element_kinds[type].dimension == 2) {
      fail("the mesh has quadrangles; mesh it with triangles only, without Recombine");
    }
    for (std::size_t corner = 0; corner < element_kinds[type].nodes; ++corner) {
      const std::size_t node = tag();
      if (!triangle || corner >= 3) continue;
      const auto found = index_of_.find(node);
      if (found == index_of_.end()) fail("a triangle uses node {}, which is not defined", node);
      mesh_.corners.push_back(found->second);
    }
    end_record();
    if (triangle) triangle_lines_.push_back(static_cast<std::uint32_t>(line()));
    if (mesh_.cells() > max_unknowns) fail("the mesh has more triangles than the limit of {}", max_unknowns);
  }

  // A binary file gives the type and the number of labels once for a run of elements, a text file each time.
  void read_elements_2() {
    std::size_t run = 0;
    std::size_t type = 0;
    std::size_t labels = 0;
    for (std::size_t left = whole(text_number()); left > 0; --left) {
      while (binary_ && run == 0) {
        type = small();
        run = small();
        labels = small();
      }
      tag();
      if (binary_) {
        --run;
      } else {
        type = small();
        labels = small();
      }
      for (std::size_t label = 0; label < labels; ++label) number<std::int32_t>();
      read_element_nodes(type);
    }
  }

  void read_elements_4() {
    for (std::size_t blocks = read_block_count(); blocks > 0; --blocks) {
      small();
      number<std::int32_t>();
      const std::size_t type = small();
      const std::size_t count = large();
      if (type == linear_triangle && count > max_unknowns) {
        fail("the mesh has {} triangles and the limit is {}", count, max_unknowns);
      }
      for (std::size_t element = 0; element < count; ++element) {
        tag();
        read_element_nodes(type);
      }
    }
  }

  Source source_;
  Lines lines_;
  std::vector<std::string_view> words_;
  std::size_t next_word_ = 0;
  int version_ = 2;
  bool binary_ = false;
  std::unordered_map<std::size_t, std::uint32_t> index_of_;
  Mesh mesh_;
  std::vector<std::uint32_t> triangle_lines_;
};

}  // namespace

Mesh read_gmsh(const Source& source) { return GmshReader(source).read(); }

}  // namespace bem
