#include "runtime/store/record_file.hpp"

#include <array>
#include <utility>

namespace troth::runtime {
namespace {

constexpr std::string_view tag = "troth-data-v2\n";
// Bytes are hashed and copied this many at a time, while they are in the cache.
constexpr std::size_t step_bytes = std::size_t{256} << 10;
constexpr std::size_t first_buffer_bytes = 4096;
constexpr std::size_t unbuffered_bytes = step_bytes / 4;
constexpr int size_bits = 34;

std::uint64_t checked_size(std::uint64_t size, std::uint64_t seed) {
  return XXH3_64bits_withSeed(&size, sizeof size, seed) << size_bits | size;
}

// A new seed for the state itself would cost more than a small record does.
void begin_checksum(XXH3_state_t& state, std::uint64_t seed) {
  XXH3_64bits_reset(&state);
  XXH3_64bits_update(&state, &seed, sizeof seed);
}

}  // namespace

RecordFile RecordFile::named(std::string name, Instant now) {
  const std::uint64_t seed = XXH3_64bits_withSeed(name.data(), name.size(), now.time_since_epoch().count());
  return {std::move(name), seed};
}

RecordWriter::RecordWriter(Disk& disk, RecordFile file) : disk_(disk), file_(std::move(file)) {
  if (file_.bytes == 0) staged_.append(std::as_bytes(std::span(tag)));
}

void RecordWriter::begin(std::uint64_t size) {
  const std::uint64_t seed = file_.seed + file_.records++;
  staged_.put(checked_size(size, seed));
  begin_checksum(checksum_, seed);
}

void RecordWriter::add(Bytes head, Bytes bulk) {
  begin(head.size() + bulk.size());
  emit(head);
  emit(bulk);
  end();
}

// The new record gets its checksum only once the old one has proved sound.
std::exception_ptr RecordWriter::add_from(Bytes head, RecordReader& in) {
  begin(head.size() + in.left());
  for (std::vector<std::byte> some(head.begin(), head.end()); !some.empty(); in.read(some)) {
    try {
      emit(some);
    } catch (const std::exception&) {
      return std::current_exception();
    }
    some.resize(std::min<std::uint64_t>(in.left(), unbuffered_bytes));
  }
  in.end();
  end();
  return nullptr;
}

void RecordWriter::emit(Bytes bytes) {
  while (!bytes.empty()) {
    const Bytes some = bytes.first(std::min(bytes.size(), step_bytes));
    bytes = bytes.subspan(some.size());
    XXH3_64bits_update(&checksum_, some.data(), some.size());
    const bool is_staged = some.size() < unbuffered_bytes;
    if (is_staged) staged_.append(some);
    if (!is_staged || staged_.size() >= step_bytes) write_staged();
    if (is_staged) continue;
    disk_.append(file_.name, some);
    file_.bytes += some.size();
  }
}

void RecordWriter::flush() {
  write_staged();
  staged_ = {};
}

void RecordWriter::write_staged() {
  if (staged_.size() == 0) return;
  disk_.append(file_.name, staged_.bytes());
  file_.bytes += staged_.size();
  staged_.clear();
}

RecordReader::RecordReader(Disk& disk, const RecordFile& file, RecordPlace from)
    : disk_(disk), file_(file), offset_(from.offset), index_(from.index) {
  if (offset_ != 0) return;
  std::array<char, tag.size()> found{};
  fetch(std::as_writable_bytes(std::span(found)));
  if (!std::ranges::equal(found, tag)) throw Malformed("it is damaged, or of an unknown version");
}

void RecordReader::expect(std::size_t size) {
  if (size < 2 * unbuffered_bytes) expected_bytes_ = size + 2 * sizeof(std::uint64_t);
}

void RecordReader::fetch(std::span<std::byte> into) {
  while (!into.empty()) {
    std::size_t count = std::min(into.size(), buffered_.size());
    if (count != 0) {
      std::memcpy(into.data(), buffered_.data(), count);
      buffered_ = buffered_.subspan(count);
    } else {
      const bool direct = into.size() >= unbuffered_bytes;
      // It starts small, for those who want only one record.
      const std::size_t grown = std::clamp(4 * buffer_.size(), first_buffer_bytes, step_bytes);
      if (!direct) buffer_.resize(expected_bytes_ != 0 ? expected_bytes_ : grown);
      if (!read_) read_ = disk_.reader_of(file_.name);
      const std::size_t got = read_(offset_, direct ? into : buffer_);
      if (got == 0) throw Malformed("it is cut short");
      offset_ += got;
      direct ? void(count = got) : void(buffered_ = Bytes(buffer_).first(got));
    }
    into = into.subspan(count);
  }
}

std::uint64_t RecordReader::fetch_word() {
  std::uint64_t word = 0;
  fetch(std::as_writable_bytes(std::span(&word, 1)));
  return word;
}

std::uint64_t RecordReader::begin() {
  const std::uint64_t seed = file_.seed + index_++;
  const std::uint64_t word = fetch_word();
  left_ = word & ((std::uint64_t{1} << size_bits) - 1);
  if (word != checked_size(left_, seed) || left_ > file_.bytes) throw Malformed("a record's size is damaged");
  begin_checksum(checksum_, seed);
  return left_;
}

void RecordReader::read(std::span<std::byte> into) {
  if (into.size() > left_) throw Malformed("a record is cut short");
  left_ -= into.size();
  while (!into.empty()) {
    const std::span<std::byte> some = into.first(std::min(into.size(), step_bytes));
    fetch(some);
    XXH3_64bits_update(&checksum_, some.data(), some.size());
    into = into.subspan(some.size());
  }
}

void RecordReader::end() {
  for (std::vector<std::byte> unwanted(std::min<std::uint64_t>(left_, unbuffered_bytes)); left_ != 0;)
    read(std::span(unwanted).first(std::min<std::uint64_t>(left_, unwanted.size())));
  if (fetch_word() != XXH3_64bits_digest(&checksum_)) throw Malformed("a record's checksum is wrong");
}

void RecordReader::skip() {
  const std::uint64_t count = std::exchange(left_, 0) + sizeof(std::uint64_t);
  const std::size_t buffered = std::min<std::uint64_t>(count, buffered_.size());
  buffered_ = buffered_.subspan(buffered);
  offset_ += count - buffered;
  // The next record may well be as long and as unwanted, so little is read ahead.
  if (count > buffered && count >= 2 * first_buffer_bytes) buffer_.clear();
}

void check_records(Disk& disk, const RecordFile& file) {
  RecordReader in(disk, file);
  for (std::uint32_t left = file.records; left != 0; --left) {
    in.begin();
    in.end();
  }
}

}  // namespace troth::runtime
