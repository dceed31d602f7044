// The frames on the line between a driver and its desk. Both ends are one program, so records go as they are.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "runtime/domain/bytes.hpp"
#include "runtime/domain/cell.hpp"
#include "troth/hints.hpp"

namespace troth::runtime {

struct Frame {
  enum class Type : std::uint32_t {
    // From the driver. Those up to `close` are its *log*, and a *position* is a count of them.
    call,     // which makes the remote `id`
    release,  // of that
    mark,     // it only takes a position
    close,
    get,     // the remote `id`, with the ticket `number`
    hurry,   // the driver would like a checkpoint
    skip,    // the log before position `number` is lost
    hello,   // from the desk: it is at position `number`, and `id` is its hash_of_kinds()
    synced,  // a checkpoint has the log up to position `number`
    credit,  // it takes `number` calls in all on this line
    value,   // these two answer the get with the ticket `number`
    failure,
  };

  Type type = Type::mark;
  std::uint32_t kind = 0;  // of a call's task
  std::uint64_t id = 0;
  std::uint64_t number = 0;
  Site site{};
  detail::ParcelShape shape{};

  [[nodiscard]] bool has_parcel() const { return type == Type::call || type >= Type::value; }
};

// A call's handle.
struct NamedHandle {
  std::uint64_t id = 0;  // 0 for an empty future
  Role role = Role::future;
  std::array<std::uint8_t, 7> is_small{};  // the first
};

struct Arrival {
  Frame frame;
  hints wishes{};
  std::vector<NamedHandle> handles{};
  Parcel* parcel = nullptr;  // whose own handles are empty
};

// Two processes that have the same mean the same by each kind of task.
[[nodiscard]] std::uint64_t hash_of_kinds();
// A remote's promise is a child of this, whose ordinal is the lower half of `id`.
[[nodiscard]] constexpr std::uint64_t name_of_caller(std::uint64_t id) {
  return 0x5d71e4c2'00000000 + (id >> 32 << 32);
}
// How the error begins of a remote that no checkpoint has any longer.
inline constexpr std::string_view lost_remote_error = "the job has lost its checkpoints, and with them ";

// What goes before a parcel's bytes.
void write_head(ByteWriter& out, Frame frame, Parcel* parcel = nullptr, const hints* wishes = nullptr);
// In a driver, a cell has its remote's id for an address.
[[nodiscard]] inline std::uint64_t id_of(const Cell& cell) {
  return std::uint64_t{cell.address.generation} << 32 | cell.address.slot;
}
template <class Visit>
void visit_bytes(Parcel& parcel, const Visit& visit) {
  visit(std::span(parcel.body, parcel.body_bytes));
  for (const Slice& slice : parcel.buffers()) visit(std::span(slice.data, slice.size));
}

// One end of a line. No call waits.
class Wire {
 public:
  // Gives a parcel of that shape with buffers of those sizes, or null if that has to wait.
  using Allocate = std::function<Parcel*(const detail::ParcelShape&, std::span<const std::uint64_t>)>;

  // Takes `socket`.
  Wire(int socket, Allocate allocate, std::function<void(Parcel&)> release);
  ~Wire();
  Wire(const Wire&) = delete;
  Wire& operator=(const Wire&) = delete;

  [[nodiscard]] int socket() const { return socket_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

  // Puts its bytes. Long pieces are not copied, so it must last until all has been flushed.
  void lend(Parcel& parcel);
  void put(Bytes bytes);
  void put(const Frame& frame) { put(std::as_bytes(std::span(&frame, 1))); }
  [[nodiscard]] std::size_t unsent_bytes() const { return unsent_bytes_; }
  // Returns whether all has gone.
  bool flush();

  // The next whole frame, if it has come. The caller takes its parcel.
  std::optional<Arrival> take();
  // Whether take() has stopped for its `allocate`.
  [[nodiscard]] bool lacks_room() const { return stage_ == Stage::tables && targets_.empty(); }

 private:
  enum class Stage : std::uint8_t { none, frame, tables, parcel };
  struct Piece {
    std::vector<std::byte> own;
    Bytes lent;
  };

  // Returns whether all targets are full.
  bool fill();
  void expect(std::span<std::byte> target);

  const int socket_;
  const Allocate allocate_;
  const std::function<void(Parcel&)> release_;
  bool is_closed_ = false;

  std::deque<Piece> pieces_;
  std::size_t sent_of_first_ = 0;
  std::size_t unsent_bytes_ = 0;

  Stage stage_ = Stage::none;
  Arrival next_;
  std::vector<std::uint64_t> sizes_;
  std::deque<std::span<std::byte>> targets_;
  std::vector<std::byte> room_;
  Bytes unread_;  // of that
};

}  // namespace troth::runtime
