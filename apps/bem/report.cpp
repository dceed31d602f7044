#include "bem/report.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <cstring>

namespace bem {
namespace {

using Bytes = troth::buffer<char>;
using Pieces = std::vector<troth::future<Bytes>>;

Bytes to_buffer(std::string_view text) {
  Bytes bytes(text.size());
  std::ranges::copy(text, bytes.mutable_data());
  return bytes;
}

// `systems` has each one's values.
troth::file make_npy(const std::string& name, const SolutionShape& shape, std::size_t rows,
                     const Pieces& systems) {
  return {name, to_buffer(shape.npy_header(systems.size(), rows)), systems};
}

// The state of a hash, which goes to each piece in turn. Its one pointer is no part of it.
using HashState = std::array<std::byte, offsetof(XXH3_state_t, extSecret)>;

XXH3_state_t resume_hash(const std::optional<HashState>& saved) {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  if (saved) std::memcpy(&state, saved->data(), saved->size());
  return state;
}

std::optional<HashState> hash_more(const std::optional<HashState>& saved, const Bytes& bytes) {
  XXH3_state_t state = resume_hash(saved);
  XXH3_64bits_update(&state, bytes.data(), bytes.size());
  HashState next{};
  std::memcpy(next.data(), &state, next.size());
  return next;
}

std::uint64_t finish_hash(const std::optional<HashState>& saved) {
  const XXH3_state_t state = resume_hash(saved);
  return XXH3_64bits_digest(&state);
}

troth::future<std::uint64_t> digest_of(const troth::file& file) {
  auto state = troth::ready(hash_more({}, file.bytes));
  for (const troth::future<Bytes>& piece : file.pieces) state = troth::spawn<hash_more>(state, piece);
  return troth::spawn<finish_hash>(state);
}

// In the order of the system's values. Frequencies are numbered too, since two may print alike.
std::vector<std::string> field_names(const SolutionShape& shape, std::size_t system, std::size_t systems) {
  std::vector<std::string> names;
  for (std::size_t side = 0; side < shape.right_hand_sides; ++side) {
    std::string name = "density";
    if (systems > 1) name += fmt::format("_f{}_{:g}Hz", system + 1, shape.frequencies[system]);
    if (shape.right_hand_sides > 1) name += fmt::format("_rhs{}", side + 1);
    names.push_back(shape.is_complex ? name + "_real" : name);
    if (shape.is_complex) names.push_back(name + "_imag");
  }
  return names;
}

// One system's fields.
Bytes vtu_fields(const std::vector<std::string>& names, const Bytes& densities) {
  std::vector<double> values(densities.size() / sizeof(double) / names.size());
  std::size_t size = 0;
  for (const std::string& name : names) size += vtu_field_bytes(name, values.size());
  Bytes result(size);
  char* out = result.mutable_data();
  for (std::size_t field = 0; field < names.size(); ++field) {
    for (std::size_t cell = 0; cell < values.size(); ++cell)
      std::memcpy(&values[cell], &densities[(cell * names.size() + field) * sizeof(double)], sizeof(double));
    out = std::ranges::copy(vtu_field(names[field], values), out).out;
  }
  return result;
}

troth::file make_vtu(const SolutionShape& shape, const troth::future<Drawing>& drawing,
                     const Pieces& systems) {
  const std::string shown = field_names(shape, 0, systems.size()).front();
  troth::file file{"solution.vtu", {}, {drawing, troth::ready(to_buffer(vtu_fields_header(shown)))}};
  // A piece stays where its task starts, and a sweep's may be too many for one machine.
  const auto count = static_cast<std::uint32_t>(systems.size());
  for (std::uint32_t system = 0; system < count; ++system) {
    file.pieces.push_back(troth::spawn<vtu_fields>({.team = troth::part(system, count)},
                                                   field_names(shape, system, count), systems[system]));
  }
  file.pieces.push_back(troth::ready(to_buffer(vtu_footer)));
  return file;
}

// The figures of the worst system.
std::string describe_quality(const std::vector<Solution>& solutions) {
  const auto worst = [&](const auto& figure) { return figure(std::ranges::max(solutions, {}, figure)); };
  std::string text =
      fmt::format("error={:.1e}", worst([](const Solution& each) { return each.quality.error; }));
  if (solutions.front().doubts)
    text += fmt::format(" quadrature_error={:.1e}", worst([](const Solution& each) {
                          return each.doubts.value_or(Doubts{}).quadrature_error();
                        }));
  const auto by_patches = std::ranges::count(solutions, Method::patches, &Solution::method);
  return text + fmt::format(" corrections={} method={}",
                            worst([](const Solution& each) { return each.quality.steps; }),
                            by_patches == 0                       ? "hlu"
                            : by_patches == std::ssize(solutions) ? "patches"
                                                                  : "both");
}

troth::report make_report(const SolutionShape& shape, const std::vector<Solution>& solutions,
                          std::uint64_t digest, const std::vector<Census>& censuses,
                          std::vector<troth::file> files) {
  const double residual = std::ranges::max(solutions, {}, [](const Solution& each) {
                            return each.quality.residual;
                          }).quality.residual;
  std::string text = fmt::format("residual={:.2e} digest={:016x} unknowns={} systems={} ", residual, digest,
                                 shape.cells, solutions.size());
  for (const Census& census : censuses) {
    text += fmt::format("factor_bytes={} blocks={} from_splits={} largest_rank={} ", census.bytes,
                        census.blocks, census.from_splits, census.largest_rank);
    files.push_back({"blocks.svg", to_buffer(blocks_svg(census.tiles, shape.cells))});
  }
  if (!shape.account.empty()) files.push_back({shape.account_file, to_buffer(shape.account)});
  return {text + describe_quality(solutions), std::move(files)};
}

}  // namespace

std::string SolutionShape::npy_header(std::size_t systems, std::size_t rows) const {
  std::vector<std::size_t> axes{rows};
  if (systems > 1) axes.insert(axes.begin(), systems);
  if (right_hand_sides > 1) axes.push_back(right_hand_sides);
  return bem::npy_header(is_complex, axes);
}

Drawing draw_mesh(const Mesh& mesh) { return to_buffer(vtu_geometry(mesh)); }

troth::future<troth::report> start_report(const SolutionShape& shape, const troth::future<Drawing>& drawing,
                                          const std::vector<Solution>& solutions) {
  std::vector<troth::future<Census>> censuses;
  std::vector<troth::future<troth::file>> files;
  Pieces densities;
  Pieces fields;
  for (const Solution& solution : solutions) {
    densities.push_back(solution.densities);
    if (solution.field.valid()) fields.push_back(solution.field);
    if (solution.census.valid()) censuses.push_back(solution.census);
    if (solution.factors.valid()) files.push_back(solution.factors);
  }
  const troth::file npy = make_npy("solution.npy", shape, shape.cells, densities);
  files.insert(files.begin(), {troth::ready(npy), troth::ready(make_vtu(shape, drawing, densities))});
  if (!fields.empty()) files.push_back(troth::ready(make_npy("field.npy", shape, shape.receivers, fields)));
  return troth::spawn<make_report>(shape, solutions, digest_of(npy), censuses, files);
}

}  // namespace bem
