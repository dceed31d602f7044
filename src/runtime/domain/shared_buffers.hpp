// Keeps a buffer that many values or tasks share to one copy in each domain that it is sent to.
//
// A head names those of its large buffers that have other holders. The receiver lists each under that name
// for as long as its block lives, and binds later arrivals to it. The table holds no references: a listed
// block's count is never raised from 0, and whoever brings it there takes the block off the table.
// Whatever is listed is read at once, so nothing is listed before its last byte has arrived.
//
// A large buffer that is the whole of its block gets a block of the same name wherever it arrives. So the
// copies in different parts of a checkpoint are known to be one, and do not multiply from restore to restore.
//
// Other buffers lose their names in a checkpoint. Those that a replay was given are listed under an *alias*,
// made of their promise's address, so that the promise's value is not fetched or loaded beside them.
// Those that it made and passed on are listed under a hash of their contents, for the same reason.
#pragma once

#include <xxhash.h>

#include <boost/container/small_vector.hpp>

#include "runtime/domain/bytes.hpp"
#include "runtime/domain/cell.hpp"
#include "runtime/domain/shared_vector.hpp"
#include "runtime/domain/topology.hpp"

namespace troth::runtime {

class ThreadContext;

// A smaller buffer costs less to copy than to look up.
inline constexpr std::size_t least_named_bytes = std::size_t{4} << 10;
inline constexpr std::size_t least_lasting_name_bytes = std::size_t{64} << 10;

// It stays the same wherever the buffer is passed on to.
struct BufferName {
  static constexpr std::uint64_t whole = UINT64_MAX;
  static constexpr std::uint64_t alias_bit = std::uint64_t{1} << 63;

  BlockName block;
  std::uint64_t offset = 0;

  [[nodiscard]] bool is_alias() const { return offset != whole && (offset & alias_bit) != 0; }
  friend auto operator<=>(const BufferName&, const BufferName&) = default;
};

struct NamedBuffer {
  std::uint32_t index = 0;      // in its parcel
  std::uint32_t is_shared = 0;  // 0 if it had one holder, and is named only because many may read it
  BufferName name;

  [[nodiscard]] bool gets_own_block(Parcel& parcel) const {
    return name.offset == BufferName::whole && parcel.buffers()[index].size >= least_lasting_name_bytes;
  }
};
using NamedBuffers = boost::container::small_vector<NamedBuffer, 2>;

// In the domain's mapping.
struct BufferTable {
  SpinLock lock;
  SharedVector<detail::Listing*> buckets;  // none, or a power of two
  std::size_t count = 0;
  std::atomic<bool> has_had_aliases{false};
  std::atomic<std::uint64_t> made_widths{
      0};  // a bit for the bit_width of each size that list_made() has seen
};

class SharedBuffers {
 public:
  explicit SharedBuffers(ThreadContext& context);

  // Names the buffers of a parcel that is about to be sent, and lists them. Requires: its bytes have all
  // arrived. A value that is written once `for_many` readers makes its large buffers shared ones.
  NamedBuffers give_names(Parcel& parcel, bool for_many);
  // These follow a parcel's head. The thread keeps the names that it read last, until take_names().
  static void write_names(ByteWriter& out, const Parcel& parcel, const NamedBuffers& names);
  void read_names(ByteReader& in, Parcel& parcel);
  NamedBuffers take_names(const Parcel& parcel);

  struct Presence {
    std::uint32_t known_bytes = 0;
    std::uint32_t lacked_bytes = 0;  // this and the name are of the largest that is not here
    std::uint64_t lacked_name = 0;
  };
  // Which of the named buffers of the parcel that this thread read last need no room of their own.
  [[nodiscard]] Presence presence(Parcel& parcel) const;

  // Binds those of the parcel's buffers that are here already, and returns true if there are any.
  bool bind_known(Parcel& parcel, const NamedBuffers& names);
  // Requires: the parcel's bytes have all arrived.
  void list(Parcel& parcel, const NamedBuffers& names);
  // Under its own name, if it is large.
  void list(Block& block);
  // Requires: the block has no references.
  void unlist(Block& block);
  // Unlists it if the caller has its only reference.
  void make_exclusive(Block& block);

  // For a promise's value, as a history had it.
  void list_aliases(const Address& promise, Parcel& value);
  // As bind_known(), for a promise's saved value.
  bool bind_aliases(const Address& promise, Parcel& value);
  // For the value that this thread read last. Those of its buffers that have aliases here become known.
  void use_aliases(const Address& promise, Parcel& value);

  // For a parcel that a replay passes on.
  void list_made(Parcel& parcel);
  [[nodiscard]] bool may_have_made(std::uint64_t size_bits) const;
  // Gives `name` to a block that a replay made with these contents, and returns it with a reference; or null.
  Block* adopt_made(const XXH128_hash_t& hash, std::size_t bytes, const BlockName& name);

  // How much of the parcel `to` has been sent before, and so is likely to have.
  [[nodiscard]] std::size_t bytes_sent_before(Parcel& parcel, DomainIndex to) const;
  void note_sent(Parcel& parcel, DomainIndex to) const;

 private:
  // These require the table's lock.
  detail::Listing*& bucket(const BufferName& name) const;
  [[nodiscard]] detail::Listing* find(const BufferName& name) const;
  void grow();
  void add(const BufferName& name, const Slice& slice);
  // A number that no block of these contents has, and that is 0 or follows one that some block has.
  [[nodiscard]] std::uint64_t next_number(const XXH128_hash_t& hash) const;
  void leave_table(Block& block);
  void remove(Block& block);

  ThreadContext& context_;
  BufferTable& table_;
};

}  // namespace troth::runtime
