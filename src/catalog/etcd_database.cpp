// The file is a B+ tree of bbolt's. A page has a heading, then an array of elements, then their keys and
// values in the same order and with no gaps. The top tree holds buckets, which are trees too. The bucket
// "key" has an entry for each change to a key, under its revision.
#include "catalog/etcd_database.hpp"

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <map>
#include <optional>
#include <set>
#include <stdexcept>

#include "base/whole_file.hpp"
#include "catalog/etcd_history.hpp"

namespace troth::catalog {
namespace {

struct Heading {
  std::uint64_t page;
  std::uint16_t kind;
  std::uint16_t count;
  std::uint32_t further_pages;
};
constexpr std::uint16_t branch_page = 1;
constexpr std::uint16_t leaf_page = 2;

struct Branch {
  std::uint32_t offset;  // of its key, from the element
  std::uint32_t key_bytes;
  std::uint64_t child;
};

struct Leaf {
  std::uint32_t is_bucket;
  std::uint32_t offset;
  std::uint32_t key_bytes;
  std::uint32_t value_bytes;
};

struct Bucket {
  std::uint64_t root;  // 0 if its only page follows here
  std::uint64_t sequence;
};

struct Meta {
  std::uint32_t magic;
  std::uint32_t version;
  std::uint32_t page_bytes;
  std::uint32_t flags;
  Bucket top;
  std::uint64_t free_list;
  std::uint64_t pages;
  std::uint64_t transaction;
  std::uint64_t checksum;
};

using Entries = std::map<std::string_view, std::string_view>;

// Everything below throws std::out_of_range at damage.
std::string_view slice(std::string_view bytes, std::size_t start, std::size_t size) {
  require_sound(start <= bytes.size() && size <= bytes.size() - start);
  return bytes.substr(start, size);
}

template <class Plain>
Plain load(std::string_view bytes, std::size_t start) {
  Plain plain{};
  std::memcpy(&plain, slice(bytes, start, sizeof plain).data(), sizeof plain);
  return plain;
}

std::optional<Meta> meta_at(std::string_view file, std::size_t start) {
  if (file.size() < start + sizeof(Heading) + sizeof(Meta)) return std::nullopt;
  const auto meta = load<Meta>(file, start + sizeof(Heading));
  std::uint64_t fnv1a = 0xcbf29ce484222325;
  for (const char byte : slice(file, start + sizeof(Heading), offsetof(Meta, checksum)))
    fnv1a = (fnv1a ^ static_cast<std::uint8_t>(byte)) * 0x100000001b3;
  return fnv1a == meta.checksum ? std::optional(meta) : std::nullopt;
}

// The first two pages take turns.
std::optional<Meta> newest_meta(std::string_view file) {
  const std::optional<Meta> first = meta_at(file, 0);
  const std::optional<Meta> second = meta_at(file, first ? first->page_bytes : ::getpagesize());
  return second && (!first || second->transaction > first->transaction) ? second : first;
}

class Trees {
 public:
  Trees(std::string_view file, std::size_t page_bytes) : file_(file), page_bytes_(page_bytes) {}

  Entries read_tree(std::uint64_t root) {
    Entries entries;
    read_page(root, entries);
    return entries;
  }

  Entries read_bucket(std::string_view value) {
    if (const std::uint64_t root = load<Bucket>(value, 0).root; root != 0) return read_tree(root);
    Entries entries;
    const std::string_view page = value.substr(sizeof(Bucket));
    require_sound(read_leaves(page, entries) == page.size());
    return entries;
  }

 private:
  // Returns where the last of them ends.
  static std::size_t read_leaves(std::string_view page, Entries& entries) {
    const auto heading = load<Heading>(page, 0);
    require_sound(heading.kind == leaf_page);
    std::size_t end = sizeof(Heading) + heading.count * sizeof(Leaf);
    for (std::size_t index = 0; index < heading.count; ++index) {
      const std::size_t start = sizeof(Heading) + index * sizeof(Leaf);
      const auto leaf = load<Leaf>(page, start);
      const std::string_view key = slice(page, end, leaf.key_bytes);
      require_sound(start + leaf.offset == end && (entries.empty() || entries.rbegin()->first < key));
      entries[key] = slice(page, end + key.size(), leaf.value_bytes);
      end += key.size() + leaf.value_bytes;
    }
    return end;
  }

  // Returns the first key beneath it.
  std::string_view read_page(std::uint64_t number, Entries& entries) {
    require_sound(number < file_.size() / page_bytes_ && visited_.insert(number).second);
    const auto heading = load<Heading>(file_, number * page_bytes_);
    const std::string_view page =
        slice(file_, number * page_bytes_, (heading.further_pages + std::size_t{1}) * page_bytes_);
    require_sound(heading.page == number && heading.count > 0);
    const std::size_t first_key = sizeof(Heading) + heading.count * sizeof(Leaf);
    if (heading.kind != branch_page) {
      read_leaves(page, entries);
      return slice(page, first_key, load<Leaf>(page, sizeof(Heading)).key_bytes);
    }
    for (std::size_t index = 0, end = first_key; index < heading.count; ++index) {
      const std::size_t start = sizeof(Heading) + index * sizeof(Branch);
      const auto branch = load<Branch>(page, start);
      require_sound(start + branch.offset == end &&
                    slice(page, end, branch.key_bytes) == read_page(branch.child, entries));
      end += branch.key_bytes;
    }
    return slice(page, first_key, load<Branch>(page, sizeof(Heading)).key_bytes);
  }

  std::string_view file_;
  std::size_t page_bytes_;
  std::set<std::uint64_t> visited_;
};

// A change is named by its revision, '_' and its place in the transaction, and then 't' if it is a deletion.
constexpr std::size_t place_start = 9;
constexpr std::size_t put_name_bytes = 17;

std::uint64_t big_number(std::string_view bytes, std::size_t start) {
  return boost::endian::big_to_native(load<std::uint64_t>(bytes, start));
}

History history_in(const Entries& changes, Entries notes) {
  const std::string_view compacted = notes["scheduledCompactRev"];
  const std::string_view applied = notes["consistent_index"];
  History history{.compacted = compacted.empty() ? 1 : big_number(compacted, 0),
                  .applied = applied.empty() ? 0 : big_number(applied, 0)};
  for (const auto& [name, message] : changes) {
    history.changes.push_back(
        {big_number(name, 0), big_number(name, place_start), name.size() != put_name_bytes, message});
  }
  return history;
}

std::string read_database(const std::filesystem::path& data_dir) {
  const std::filesystem::path database = data_dir / "member/snap/db";
  return std::filesystem::exists(database) ? read_whole_file(database) : "";
}

}  // namespace

bool may_hide_writes(const std::filesystem::path& data_dir, bool may_be_bare) {
  const std::string file = read_database(data_dir);
  const std::optional<Meta> meta = newest_meta(file);
  if (!meta || meta->transaction <= 1) return false;  // before the first transaction it has no buckets
  try {
    Trees trees(file, meta->page_bytes);
    Entries buckets = trees.read_tree(meta->top.root);
    if (!buckets.contains("key") && !buckets.contains("meta")) return false;
    check_history(history_in(trees.read_bucket(buckets["key"]), trees.read_bucket(buckets["meta"])), data_dir,
                  may_be_bare);
    return false;
  } catch (const std::out_of_range&) {
    return true;
  }
}

std::uint64_t last_applied_index(const std::filesystem::path& data_dir) try {
  const std::string file = read_database(data_dir);
  const std::optional<Meta> meta = newest_meta(file);
  if (!meta) return 0;
  Trees trees(file, meta->page_bytes);
  return history_in({}, trees.read_bucket(trees.read_tree(meta->top.root)["meta"])).applied;
} catch (const std::out_of_range&) {
  return 0;
}

std::optional<Contents> read_stopped_member(const std::filesystem::path& data_dir, bool with_database,
                                            bool may_be_bare) try {
  const std::string file = with_database ? read_database(data_dir) : "";
  History history = history_in({}, {});
  if (const std::optional<Meta> meta = newest_meta(file)) {
    Trees trees(file, meta->page_bytes);
    Entries buckets = trees.read_tree(meta->top.root);
    history = history_in(trees.read_bucket(buckets["key"]), trees.read_bucket(buckets["meta"]));
  }
  return apply_log(history, data_dir, may_be_bare);
} catch (const std::out_of_range&) {
  return std::nullopt;
}

}  // namespace troth::catalog
