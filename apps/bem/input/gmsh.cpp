// Gmsh's formats 2.2 and 4.1, as text or little-endian binary. Triangles are kept in the order of the file,
// and a quadrangle becomes two.
#include <Eigen/Geometry>
#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <cstring>
#include <unordered_map>
#include <utility>

#include "bem/input/free_text.hpp"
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

// The format's other sections, which cannot change the surface. Gmsh takes any further one for a comment.
constexpr std::array<std::string_view, 9> other_sections{
    "$physicalnames", "$entities",    "$periodic",        "$ghostelements",      "$parametrizations",
    "$nodedata",      "$elementdata", "$elementnodedata", "$interpolationscheme"};

using Face = std::array<std::uint32_t, 4>;

class GmshReader {
 public:
  GmshReader(const Source& source, const Answers& answers)
      : source_(source), answers_(&answers), lines_(source, answers.skipped) {}

  Mesh read(const Unit& units) {
    bool in_other = false;
    while (const auto line = lines_.next(in_other && binary_ ? nullptr : &text_)) {
      const std::string section = lower_case(trim(*line));
      if (section == "$meshformat") {
        read_format();
      } else if (section == "$nodes") {
        version_ == 2 ? read_nodes_2(false) : read_nodes_4();
      } else if (section == "$parametricnodes") {
        read_nodes_2(true);
      } else if (section == "$partitionedentities") {
        read_partitions();
      } else if (section == "$elements") {
        version_ == 2 ? read_elements_2() : read_elements_4();
      } else {
        const bool is_end = section.starts_with("$end");
        in_other = !is_end && (in_other || std::ranges::count(other_sections, section) != 0);
        if (!in_other && !is_end && section != "$comments")
          text_.push_back({std::string(*line), lines_.number()});
        continue;
      }
      const auto end = lines_.next(&text_);
      if (next_word_ < words_.size() || !end || lower_case(trim(*end)) != "$end" + section.substr(1)) {
        fail("{} does not end where its count says; the count is wrong or the file is cut short",
             quote(*line));
      }
    }
    if (mesh_.corners.empty()) source_.fail(0, "the mesh has no triangles; mesh the surface with `gmsh -2`");
    mesh_.account = {fmt::format("a Gmsh mesh with {} nodes", mesh_.points.size()),
                     fmt::format("faces left out: {} repeated, {} between partitions; quadrangles split: {}",
                                 repeated_, walls_, quadrangles_)};
    // A mesh has one unit, and no option for a sign.
    const Unit& unit = units.stated() ? units : metres;
    const Stated stated{units.stated(), true, true, true};
    check_text(source_, *answers_, text_,
               {.plan = unit, .height = unit, .stated = stated, .by_option = stated}, mesh_.account);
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
      const auto text = lines_.next(&text_);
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
    mesh_.point_tags.push_back(node);
  }

  void read_point() { mesh_.points.push_back({number<double>(), number<double>(), number<double>()}); }

  void end_point(std::size_t parameters) {
    for (; parameters > 0; --parameters) number<double>();
    end_record();
  }

  // A parametric node goes on with its entity's dimension and tag, and its place on a curve or a surface.
  void read_nodes_2(bool parametric) {
    const std::size_t count = whole(text_number());
    limit_nodes(count);
    for (std::size_t node = 0; node < count; ++node) {
      add_tag(tag());
      read_point();
      const std::size_t dimension = parametric ? small() : 0;
      if (parametric) number<std::int32_t>();
      end_point(dimension % 3);
    }
  }

  void skip_tags() {
    for (std::size_t count = large(); count > 0; --count) number<std::int32_t>();
  }

  // Partitioning adds a surface wherever two parts of a volume meet. Its parent is the volume.
  void read_partitions() {
    large();
    for (std::size_t ghosts = 2 * large(); ghosts > 0; --ghosts) number<std::int32_t>();
    const std::array counts{large(), large(), large(), large()};
    for (std::size_t dimension = 0; dimension < counts.size(); ++dimension) {
      for (std::size_t left = counts[dimension]; left > 0; --left) {
        const double entity = number<std::int32_t>();
        if (small() == 3 && dimension == 2) wall_entities_.insert(entity);
        number<std::int32_t>();
        skip_tags();
        for (int bounds = dimension == 0 ? 3 : 6; bounds > 0; --bounds) number<double>();
        skip_tags();
        if (dimension != 0) skip_tags();
      }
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
      for (std::size_t node = 0; node < count; ++node) {
        read_point();
        end_point(parametric ? dimension : 0);
      }
    }
  }

  void add_triangle(std::uint32_t a, std::uint32_t b, std::uint32_t c) {
    mesh_.corners.insert(mesh_.corners.end(), {a, b, c});
    triangle_lines_.push_back(static_cast<std::uint32_t>(line()));
    if (mesh_.cells() > max_unknowns) fail("the mesh has more triangles than the limit of {}", max_unknowns);
  }

  // Along the diagonal whose smaller half is larger, which in a dart is the one that lies inside.
  void add_quadrangle(Face face) {
    const auto at = [&](std::size_t corner) {
      return Eigen::Vector3d(mesh_.points[face[corner % 4]].data());
    };
    const Eigen::Vector3d normal = (at(2) - at(0)).cross(at(3) - at(1));
    const auto half = [&](std::size_t tip) {
      return (at(tip + 1) - at(tip)).cross(at(tip + 3) - at(tip)).dot(normal);
    };
    if (std::min(half(0), half(2)) > 1.001 * std::min(half(1), half(3)))
      std::ranges::rotate(face, face.begin() + 1);
    add_triangle(face[0], face[1], face[2]);
    add_triangle(face[0], face[2], face[3]);
    ++quadrangles_;
  }

  void read_element_nodes(std::size_t element, std::size_t type, bool is_wall) {
    if (type == 0 || type >= element_kinds.size()) {
      fail("element type {} is not supported; mesh with `gmsh -2 -order 1`", type);
    }
    const bool triangle = type == linear_triangle || type == quadratic_triangle;
    const std::size_t corners = element_kinds[type].dimension != 2 ? 0 : triangle ? 3 : 4;
    Face face{UINT32_MAX, UINT32_MAX, UINT32_MAX, UINT32_MAX};
    for (std::size_t corner = 0; corner < element_kinds[type].nodes; ++corner) {
      const std::size_t node = tag();
      if (corner >= corners) continue;
      const auto found = index_of_.find(node);
      if (found == index_of_.end())
        fail("a {} uses node {}, which is not defined", triangle ? "triangle" : "quadrangle", node);
      face[corner] = found->second;
    }
    end_record();
    if (corners == 0) return;
    Face sorted = face;
    std::ranges::sort(sorted);
    if (is_wall) {
      ++walls_;
    } else if (!faces_.insert(sorted).second) {
      ++repeated_;  // Format 2.2 has a face once for each physical group.
    } else {
      triangle ? add_triangle(face[0], face[1], face[2]) : add_quadrangle(face);
      mesh_.cell_tags.resize(mesh_.cells(), element);
    }
  }

  // In a partitioned mesh of format 2.2, a face between partitions belongs to both or to none.
  void keep_only(const std::vector<bool>& kept) {
    const std::vector<std::uint32_t> corners = std::exchange(mesh_.corners, {});
    const std::vector<std::uint32_t> lines = std::exchange(triangle_lines_, {});
    const std::vector<std::uint64_t> tags = std::exchange(mesh_.cell_tags, {});
    for (std::size_t cell = 0; cell < kept.size(); ++cell) {
      walls_ += kept[cell] ? 0 : 1;
      if (!kept[cell]) continue;
      mesh_.corners.insert(mesh_.corners.end(),
                           {corners[3 * cell], corners[3 * cell + 1], corners[3 * cell + 2]});
      triangle_lines_.push_back(lines[cell]);
      mesh_.cell_tags.push_back(tags[cell]);
    }
  }

  // A binary file gives the type and the number of labels once for a run of elements, a text file each time.
  void read_elements_2() {
    std::vector<bool> in_partition;
    std::size_t run = 0;
    std::size_t type = 0;
    std::size_t labels = 0;
    for (std::size_t left = whole(text_number()); left > 0; --left) {
      while (binary_ && run == 0) {
        type = small();
        run = small();
        labels = small();
      }
      const std::size_t element = tag();
      if (binary_) {
        --run;
      } else {
        type = small();
        labels = small();
      }
      // The labels from the fourth on are partitions, negative for those that hold only a ghost.
      std::size_t owners = 0;
      for (std::size_t label = 0; label < labels; ++label)
        owners += number<std::int32_t>() > 0 && label >= 3 ? 1 : 0;
      read_element_nodes(element, type, owners > 1);
      in_partition.resize(mesh_.cells(), owners == 1);
    }
    if (std::ranges::count(in_partition, true) != 0) keep_only(in_partition);
  }

  void read_elements_4() {
    for (std::size_t blocks = read_block_count(); blocks > 0; --blocks) {
      small();
      const bool is_wall = wall_entities_.contains(number<std::int32_t>());
      const std::size_t type = small();
      const std::size_t count = large();
      if (type == linear_triangle && count > max_unknowns) {
        fail("the mesh has {} triangles and the limit is {}", count, max_unknowns);
      }
      for (std::size_t element = 0; element < count; ++element) read_element_nodes(tag(), type, is_wall);
    }
  }

  Source source_;
  const Answers* answers_;
  Lines lines_;
  std::vector<Line> text_;
  std::vector<std::string_view> words_;
  std::size_t next_word_ = 0;
  int version_ = 2;
  bool binary_ = false;
  std::unordered_map<std::size_t, std::uint32_t> index_of_;
  boost::unordered_flat_set<double> wall_entities_;
  boost::unordered_flat_set<Face> faces_;
  std::size_t walls_ = 0;
  std::size_t repeated_ = 0;
  std::size_t quadrangles_ = 0;
  Mesh mesh_;
  std::vector<std::uint32_t> triangle_lines_;
};

}  // namespace

Mesh read_gmsh(const Source& source, const Answers& answers, const Unit& units) {
  return GmshReader(source, answers).read(units);
}

}  // namespace bem
