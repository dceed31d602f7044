// Keeps factors as a file of a job's result, and reads them in a later job, which then gives the same bits.
#pragma once

#include "hmatrix/solver/factorization.hpp"
#include "hmatrix/solver/fingerprint.hpp"
#include "hmatrix/solver/fit.hpp"

namespace hmatrix {

template <Operator Op>
struct Loaded {
  Factorization<Op> lu;
  std::string refusal{};  // Why the file cannot be used, or "".
};

template <Operator Op>
class Archive {
 public:
  static troth::future<troth::file> save(const Factorization<Op>& lu, const std::string& name) {
    std::vector<troth::future<Listing>> sides;
    for (const Side side : {Side::lower, Side::upper}) {
      const BlockId root{{}, {}, side};
      sides.push_back(troth::spawn<save_block>(at(lu.plan(), root), lu.plan(), root,
                                               side == Side::lower ? lu.factors.lower : lu.factors.upper));
    }
    return troth::spawn<start_index>(name, Fingerprint<Op>::of(lu.matrix, lu.accuracy),
                                     troth::spawn<concatenate>(sides));
  }

  // `name` is one of the job's inputs.
  static troth::future<Loaded<Op>> load(const Hierarchy<Op>& matrix, Accuracy accuracy,
                                        const std::string& name) {
    const Factorization<Op> lu{matrix, accuracy, {}};
    const auto bytes =
        troth::input(name, 0, std::min<std::uint64_t>(sizeof(records::Header), troth::input_size(name)));
    return troth::spawn<read_header>(lu, name, bytes);
  }

 private:
  using T = typename Op::Scalar;
  using K = Policy<Op>;
  using Bytes = records::Bytes;

  // The records below a block, in the order of a walk down the tree.
  struct Listing {
    std::vector<troth::future<Bytes>> records;
    std::vector<troth::future<records::Entry>> index;
  };

  static troth::hints at(const Plan<K>& plan, const BlockId& id) { return plan.at(Job::sum, id); }

  static Listing record_of(const BlockId& id, const troth::future<Bytes>& record) {
    return {{record}, {troth::spawn<records::describe>(id, record)}};
  }

  static troth::future<Listing> save_block(const Plan<K>& plan, BlockId id, const Node<K>& node) {
    if (plan.tree().is_panel(id.rows)) {
      return troth::ready(record_of(id, node.form == Form::subdivided
                                            ? troth::spawn<pack_leaves>(SureLeaves<K>::of(node.leaves))
                                            : pack_leaves({node.as_leaf()})));
    }
    if (node.form == Form::low_rank) {
      Panels<K> panels = node.left;
      panels.insert(panels.end(), node.right.begin(), node.right.end());
      const std::vector slots(panels.size(),
                              records::Slot{static_cast<std::uint32_t>(node.form), node.rows, node.columns});
      return troth::ready(record_of(id, troth::spawn<records::pack<T>>(slots, panels)));
    }
    std::vector<troth::future<Listing>> parts;
    for (std::uint32_t each = 0; each < 4; ++each) {
      const BlockId child = quadrant_of(id, each);
      if (node.children[each].node.valid())
        parts.push_back(troth::spawn<save_block>(at(plan, child), plan, child, node.children[each].node));
    }
    return troth::spawn<concatenate>(parts);
  }

  static troth::future<Bytes> pack_leaves(const Leaves<K>& leaves) {
    std::vector<records::Slot> slots;
    Panels<K> matrices;
    for (const Leaf<K>& leaf : leaves) {
      matrices.push_back(leaf.left);
      if (leaf.right.valid()) matrices.push_back(leaf.right);
      slots.resize(matrices.size(), {static_cast<std::uint32_t>(leaf.form), leaf.rows, leaf.columns});
    }
    return troth::spawn<records::pack<T>>(slots, matrices);
  }

  static Listing concatenate(const std::vector<Listing>& parts) {
    Listing all;
    for (const Listing& part : parts) {
      all.records.insert(all.records.end(), part.records.begin(), part.records.end());
      all.index.insert(all.index.end(), part.index.begin(), part.index.end());
    }
    return all;
  }

  static troth::file start_index(const std::string& name, const troth::future<std::uint64_t>& fingerprint,
                                 Listing listing) {
    listing.records.insert(listing.records.begin(),
                           troth::spawn<records::pack_index>(fingerprint, listing.index));
    return {name, {}, std::move(listing.records)};
  }

  static Loaded<Op> damaged(const Factorization<Op>& lu, const std::string& name) {
    return {lu, name + ": the factors are damaged or cut short"};
  }

  static Loaded<Op> foreign(const Factorization<Op>& lu, const std::string& name) {
    return {lu, name + ": these factors are of another matrix, or were made with other settings"};
  }

  static troth::future<Loaded<Op>> read_header(const Factorization<Op>& lu, const std::string& name,
                                               const Bytes& start) {
    const auto header = records::unpack_header(start);
    if (!header) return troth::ready(Loaded<Op>{lu, name + ": this is not a file of factors"});
    return troth::spawn<read_index>(lu, name, *header,
                                    Fingerprint<Op>::match(lu.matrix, lu.accuracy, *header));
  }

  static troth::future<Loaded<Op>> read_index(const Factorization<Op>& lu, const std::string& name,
                                              const records::Header& header, Match match) {
    if (match == Match::none) return troth::ready(foreign(lu, name));
    // Those were made from squares that left a double's range.
    if (match == Match::unscaled) return troth::ready(Loaded<Op>{factor(lu.matrix, lu.accuracy)});
    const bool real_parts = match == Match::as_complex;
    if (header.records > (troth::input_size(name) - sizeof header) / sizeof(records::Entry))
      return troth::ready(damaged(lu, name));
    auto loaded =
        troth::spawn<load_blocks>(lu, name, header, real_parts,
                                  troth::input(name, sizeof header, header.records * sizeof(records::Entry)));
    // Entries that follow from a geometry are fixed by the part that was hashed, which places every cell.
    if constexpr (!has_identity<Op>) {
      if (match != Match::same) return troth::spawn<check_fit>(name, loaded);
    }
    return loaded;
  }

  static troth::future<Loaded<Op>> check_fit(const std::string& name, const Loaded<Op>& loaded) {
    if (!loaded.refusal.empty()) return troth::ready(loaded);
    return troth::spawn<if_fitting>(loaded.lu, name, Fit<Op>::holds(loaded.lu));
  }

  static Loaded<Op> if_fitting(const Factorization<Op>& lu, const std::string& name, bool fits) {
    return fits ? Loaded<Op>{lu} : foreign(lu, name);
  }

  // How far a walk down the tree has come in the file.
  struct Cursor {
    std::string name;
    std::span<const records::Entry> rest;
    std::uint64_t offset;
    bool real_parts;
    std::vector<troth::future<bool>> sound{};  // Whether each block so far is.
  };

  static troth::future<Loaded<Op>> load_blocks(Factorization<Op> lu, const std::string& name,
                                               const records::Header& header, bool real_parts,
                                               const Bytes& bytes) {
    const auto index = records::unpack_index(header, bytes);
    if (!index) return troth::ready(damaged(lu, name));
    Cursor cursor{name, *index, sizeof header + bytes.size(), real_parts};
    std::uint64_t size = cursor.offset;
    for (const records::Entry& entry : *index) size += entry.bytes;
    if (size != troth::input_size(name)) return troth::ready(damaged(lu, name));
    lu.factors.lower = load_block(lu.plan(), {{}, {}, Side::lower}, cursor);
    lu.factors.upper = load_block(lu.plan(), {{}, {}, Side::upper}, cursor);
    return troth::spawn<if_sound>(lu, name, cursor.sound);
  }

  static Loaded<Op> if_sound(const Factorization<Op>& lu, const std::string& name,
                             const std::vector<bool>& sound) {
    return std::ranges::all_of(sound, std::identity()) ? Loaded<Op>{lu} : damaged(lu, name);
  }

  static troth::future<Node<K>> load_block(const Plan<K>& plan, const BlockId& id, Cursor& cursor) {
    if (cursor.rest.empty() || id.rows.level > plan.tree().panel_level) {
      cursor.sound.push_back(troth::ready(false));
      return {};
    }
    const Block block = plan.ranges(id);
    Node<K> node{.form = Form::subdivided, .rows = block.rows, .columns = block.columns};
    const records::Entry& entry = cursor.rest.front();
    if (entry.level == id.rows.level) {
      const auto bytes = troth::input(cursor.name, cursor.offset, entry.bytes, at(plan, id));
      cursor.offset += entry.bytes;
      cursor.rest = cursor.rest.subspan(1);
      auto [unpacked, sound] = troth::spawn_split<unpack_block>(at(plan, id), entry, cursor.real_parts,
                                                                plan.tree().is_panel(id.rows), node, bytes);
      cursor.sound.push_back(std::move(sound));
      return unpacked;
    }
    node.children.resize(4);
    for (std::uint32_t each = 0; each < 4; ++each) {
      if (!id.diagonal() || each != quadrant(0, 1))
        node.children[each].node = load_block(plan, quadrant_of(id, each), cursor);
    }
    return troth::ready(std::move(node));
  }

  // A solve needs only the leaves of a block of one panel, so its children are not made again.
  static std::pair<Node<K>, bool> unpack_block(const records::Entry& entry, bool real_parts, bool is_panel,
                                               Node<K> node, const Bytes& bytes) {
    auto record = records::unpack<T>(entry, bytes, real_parts);
    if (!record) return {node, false};
    Panels<K> matrices;
    for (Matrix<T>& matrix : record->matrices) matrices.push_back(troth::ready(std::move(matrix)));
    if (!is_panel)
      return {{Form::low_rank, node.rows, node.columns, copy_half(matrices, 0), copy_half(matrices, 1)},
              true};
    Leaves<K> leaves;
    for (std::size_t i = 0; i < matrices.size(); ++i) {
      const records::Slot& slot = record->slots[i];
      leaves.push_back({static_cast<Form>(slot.form), slot.rows, slot.columns, matrices[i], {}});
      if (leaves.back().form == Form::low_rank) leaves.back().right = matrices.at(++i);
    }
    node.leaves = troth::ready(std::move(leaves));
    return {node, true};
  }
};

}  // namespace hmatrix
