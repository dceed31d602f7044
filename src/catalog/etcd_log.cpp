// A log is a series of files of frames. A frame is eight bytes of length, then a Protocol Buffers message
// {1: type, 2: checksum, 3: data}, padded to eight bytes. The checksum runs over the data of every record so
// far.
#include "catalog/etcd_log.hpp"

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <functional>
#include <optional>
#include <set>

#include "base/whole_file.hpp"
#include "catalog/protobuf.hpp"
#include "security/credentials.hpp"

namespace troth::catalog {
namespace {

namespace fs = std::filesystem;

enum RecordType : std::uint8_t {
  metadata_record = 1,  // {1: member, 2: cluster}
  entry_record,         // {1: kind, 2: term, 3: index, 4: data}
  state_record,         // {1: term, 2: vote, 3: commit index}
  checksum_record,      // begins a file, with the checksum that the one before ended on
  snapshot_record,      // {1: index, 2: term}
};

constexpr std::size_t frame_unit = 8;
constexpr std::size_t sector = 512;
constexpr unsigned length_bits = 56;  // the byte above them is 0, or 0x80 plus the padding
// etcd makes each file this long before it names it, and ends one only past this.
constexpr std::uint64_t least_file_bytes = 64'000'000;
constexpr std::size_t searched_bytes = 2 << 20;  // after a gap; more than the largest entry

// Any of the messages above. None has more than one field of bytes.
struct Message {
  std::array<std::uint64_t, 5> number{};
  std::string_view bytes;
};

std::optional<Message> parse(std::string_view input) {
  Message message;
  while (!input.empty()) {
    const std::optional<Field> field = take_field(input);
    if (!field || (!field->bytes && field->id >= message.number.size())) return std::nullopt;
    if (field->bytes) {
      message.bytes = *field->bytes;
    } else {
      message.number.at(field->id) = field->number;
    }
  }
  return message;
}

void append_number(std::string& output, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7U) output.push_back(static_cast<char>(number | 0x80U));
  output.push_back(static_cast<char>(number));
}

// Fields 1, 2 and so on.
std::string compose(std::initializer_list<std::uint64_t> numbers, std::string_view bytes = {}) {
  std::string output;
  std::uint64_t tag = 8;
  for (const std::uint64_t number : numbers) {
    append_number(output, tag);
    append_number(output, number);
    tag += 8;
  }
  if (bytes.empty()) return output;
  append_number(output, tag + 2);
  append_number(output, bytes.size());
  return output.append(bytes);
}

std::uint32_t extend_checksum(std::uint32_t checksum, std::string_view data) {
  std::uint32_t remainder = 0;  // Boost wants it with its bits in the other order
  for (unsigned bit = 0; bit < 32; ++bit) remainder = (remainder << 1U) | ((~checksum >> bit) & 1U);
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> castagnoli(remainder);
  castagnoli.process_bytes(data.data(), data.size());
  return castagnoli.checksum();
}

std::set<fs::path> log_files(const fs::path& data_dir) {
  std::set<fs::path> files;
  if (!fs::is_directory(data_dir / "member/wal")) return files;
  for (const auto& file : fs::directory_iterator(data_dir / "member/wal")) {
    if (file.path().extension() == ".wal") files.insert(file.path());
  }
  return files;
}

// A crash leaves whole sectors unwritten, and so zero. `start` is where the frame lies in its file.
bool is_torn(std::string_view frame, std::size_t start) {
  for (std::size_t size = sector - start % sector; !frame.empty(); size = sector) {
    const std::string_view part = frame.substr(0, size);
    if (part.find_first_not_of('\0') == std::string_view::npos) return true;
    frame.remove_prefix(part.size());
  }
  return false;
}

// Whether the frame starts with a whole record, by the length that the record itself gives for its data.
bool starts_intact(std::string_view frame, std::uint32_t checksum) {
  std::array<std::uint64_t, 6> words{};  // a tag and a number for each field
  for (std::uint64_t& word : words) word = take_number(frame).value_or(0);
  return words[5] != 0 && words[5] <= frame.size() &&
         extend_checksum(checksum, frame.substr(0, words[5])) == words[3];
}

struct FrameSize {
  explicit FrameSize(std::uint64_t heading)
      : length(heading & ((std::uint64_t{1} << length_bits) - 1)),
        padded(length + (heading >> length_bits) % frame_unit) {}

  std::uint64_t length;
  std::uint64_t padded;
};

// Where the frames go on after a gap at `start`, if they show that it had been synced, so that no crash made
// it. etcd syncs after it has written entries and their state, so whatever follows those two came after a
// sync.
std::optional<std::size_t> find_end_of_synced_gap(const fs::path& file, std::size_t start) {
  std::ifstream input(file, std::ios::binary);
  std::string bytes(searched_bytes, '\0');
  input.seekg(static_cast<std::streamoff>(start)).read(bytes.data(), searched_bytes);
  std::optional<std::size_t> first;
  bool has_entry = false;
  bool has_state = false;
  for (std::size_t place = 0; place + frame_unit <= bytes.size(); place += frame_unit) {
    const FrameSize size(boost::endian::load_little_u64(reinterpret_cast<unsigned char*>(&bytes[place])));
    const std::string_view rest = std::string_view(bytes).substr(place + frame_unit);
    if (size.length == 0 || size.padded % frame_unit != 0 || size.padded > rest.size()) continue;
    const std::uint64_t type = parse(rest.substr(0, size.length)).value_or(Message()).number[1];
    if (type < entry_record || type > snapshot_record) continue;
    if (has_state) return first;
    if (!first) first = start + place;
    has_entry = has_entry || type == entry_record;
    has_state = has_entry && type == state_record;
    place += size.padded;
  }
  return std::nullopt;
}

struct DamagedRecord {
  fs::path file;
  std::size_t start = 0;
  std::uint64_t length = 0;
  std::uint32_t checksum_before = 0;
  std::uint32_t stated_checksum = 0;
};
using OnDamage = std::function<void(const DamagedRecord&)>;

// Calls visit(type, data, message) for each intact record, in order. Returns false if it stops at damage that
// a crash cannot explain. With `on_damage`, it calls that and goes on, as long as the frames can be told
// apart.
bool scan(const fs::path& data_dir, const auto& visit, const OnDamage& on_damage = {}) {
  std::optional<std::uint32_t> checksum;
  for (const fs::path& file : log_files(data_dir)) {
    std::ifstream input(file, std::ios::binary);
    if (!input) throw std::system_error(errno, std::generic_category(), "cannot open " + file.string());
    const std::uint64_t file_size = fs::file_size(file);
    std::string frame;
    for (boost::endian::little_uint64_t heading = 0;
         input.read(reinterpret_cast<char*>(heading.data()), frame_unit);) {
      const auto start = static_cast<std::size_t>(input.tellg());
      if (heading == 0) {
        // Files are made full of zeros, so nothing can follow in the same sector.
        if (start % sector != 0 && input.peek() > 0) return false;
        const std::optional<std::size_t> next = find_end_of_synced_gap(file, start);
        if (!next) break;
        if (!on_damage) return false;
        on_damage({file, start});
        checksum.reset();
        input.seekg(static_cast<std::streamoff>(*next));
        continue;
      }
      const auto [length, padded] = FrameSize(heading);
      if (length > file_size || padded % frame_unit != 0) return false;
      frame.resize(padded);
      if (!input.read(frame.data(), static_cast<std::streamsize>(frame.size())))
        return !input.bad() &&
               !starts_intact(std::string_view(frame).substr(0, input.gcount()), checksum.value_or(0));
      // A length that is too great takes in the zeros after the log.
      const auto was_torn = [&] {
        return is_torn(frame, start) && !starts_intact(frame, checksum.value_or(0)) &&
               !find_end_of_synced_gap(file, start + frame.size());
      };
      const auto record = parse(std::string_view(frame).substr(0, length));
      const auto data = record ? parse(record->bytes) : std::nullopt;
      const auto stated = static_cast<std::uint32_t>(record ? record->number[2] : 0);
      const bool intact = data && (!checksum || extend_checksum(*checksum, record->bytes) == stated);
      if (!intact && (!on_damage || was_torn())) return was_torn();
      if (intact) {
        visit(record->number[1], record->bytes, *data);
      } else {
        on_damage({file, start, length, checksum.value_or(0), stated});
      }
      checksum = stated;  // if that is the damage, the next record fails too, and the one after does not
    }
    if (input.bad() || file_size < least_file_bytes) return false;
  }
  return true;
}

class LogWriter {
 public:
  void append(std::uint64_t type, std::string_view data) {
    checksum_ = extend_checksum(checksum_, data);
    const std::string record = compose({type, checksum_}, data);
    const std::uint64_t padding = (frame_unit - record.size() % frame_unit) % frame_unit;
    const boost::endian::little_uint64_t heading =
        record.size() | (padding == 0 ? 0 : (0x80U | padding) << length_bits);
    bytes_.append(heading.data(), heading.data() + frame_unit).append(record).append(padding, '\0');
  }

  [[nodiscard]] const std::string& bytes() const { return bytes_; }

 private:
  std::uint32_t checksum_ = 0;
  std::string bytes_;
};

// Follows the records to where the log ends.
struct LogEnd {
  void follow(std::uint64_t type, const Message& data) {
    // An entry replaces any at its index and beyond.
    if (type == entry_record) position = {data.number[2], data.number[3]};
    if (type == snapshot_record) snapshot = {data.number[2], data.number[1]};
    if (type == state_record) {
      term = data.number[1];
      // A snapshot from the leader replaces the log, but only once a state that counts on it was written.
      const bool ahead = snapshot.second > position.second || snapshot.first > position.first;
      if (ahead && snapshot.second <= data.number[3]) position = snapshot;
    }
  }

  LogPosition position;
  LogPosition snapshot;
  std::uint64_t term = 0;
};

// Calls visit(index, record), with the index that the record would have if it were an entry.
void for_each_damaged_record(const fs::path& data_dir, const auto& visit) {
  LogEnd end;
  scan(
      data_dir, [&](std::uint64_t type, std::string_view, const Message& data) { end.follow(type, data); },
      [&](const DamagedRecord& record) { visit(++end.position.second, record); });
}

}  // namespace

LogPosition read_log_position(const fs::path& data_dir) {
  LogEnd end;
  scan(data_dir, [&](std::uint64_t type, std::string_view, const Message& data) { end.follow(type, data); });
  return end.position;
}

bool is_log_damaged(const fs::path& data_dir) {
  return !scan(data_dir, [](std::uint64_t, std::string_view, const Message&) {});
}

std::optional<LogPosition> read_position_past_damage(const fs::path& data_dir) {
  LogEnd end;
  bool known = true;
  const auto follow = [&](std::uint64_t type, std::string_view, const Message& data) {
    end.follow(type, data);
    known = known || type == entry_record;
  };
  const bool framed = scan(data_dir, follow, [&](const DamagedRecord&) { known = false; });
  return framed && known ? std::optional(end.position) : std::nullopt;
}

std::set<std::uint64_t> find_damaged_entries(const fs::path& data_dir) {
  std::set<std::uint64_t> indexes;
  for_each_damaged_record(data_dir,
                          [&](std::uint64_t index, const DamagedRecord&) { indexes.insert(index); });
  return indexes;
}

LogEntries read_entries(const fs::path& data_dir, const std::set<std::uint64_t>& indexes) {
  LogEntries entries;
  const auto collect = [&](std::uint64_t type, std::string_view bytes, const Message& data) {
    if (type == entry_record && indexes.contains(data.number[3])) entries.emplace(data.number[3], bytes);
  };
  scan(data_dir, collect, [](const DamagedRecord&) {});
  return entries;
}

void restore_entries(const fs::path& data_dir, const LogEntries& entries) {
  for_each_damaged_record(data_dir, [&](std::uint64_t index, const DamagedRecord& damaged) {
    for (const auto& [its_index, entry] : entries) {
      if (its_index != index || extend_checksum(damaged.checksum_before, entry) != damaged.stated_checksum)
        continue;
      const std::string record = compose({entry_record, damaged.stated_checksum}, entry);
      const OpenFile file(damaged.file, O_WRONLY);
      if (record.size() != damaged.length ||
          ::lseek(file.descriptor(), static_cast<off_t>(damaged.start), SEEK_SET) < 0)
        continue;
      file.write_all(record);
      file.sync();
    }
  });
}

bool is_log_complete(const fs::path& data_dir) {
  LogEnd end;
  std::uint64_t unbroken = 0;
  const bool sound = scan(data_dir, [&](std::uint64_t type, std::string_view, const Message& data) {
    end.follow(type, data);
    if (type == entry_record && end.position.second <= unbroken + 1) unbroken = end.position.second;
  });
  return sound && unbroken == end.position.second;
}

void for_each_request(const fs::path& data_dir,
                      const std::function<void(std::uint64_t, std::string_view)>& visit) {
  scan(data_dir, [&](std::uint64_t type, std::string_view, const Message& data) {
    if (type == entry_record) visit(data.number[3], data.number[1] == 0 ? data.bytes : "");
  });
}

void copy_with_whole_log(const fs::path& data_dir, const fs::path& copy_dir, std::uint64_t applied) {
  const auto fresh_identity = [] { return std::stoull(security::random_hex(7), nullptr, 16) + 1; };
  LogWriter log;
  log.append(checksum_record, "");
  log.append(metadata_record, compose({fresh_identity(), fresh_identity()}));
  LogEnd end;
  scan(data_dir, [&](std::uint64_t type, std::string_view bytes, const Message& data) {
    end.follow(type, data);
    if (type != checksum_record && type != metadata_record) log.append(type, bytes);
  });
  if (end.position.second == 0) throw std::runtime_error(data_dir.string() + " has no log");
  const std::uint64_t term = std::max(end.term, end.position.first);
  std::uint64_t last = end.position.second;
  constexpr std::uint64_t most_in_logs = 1 << 22;  // an index that is further ahead is itself damaged
  while (last < applied && applied - last < most_in_logs)
    log.append(entry_record, compose({0, term, ++last}));
  log.append(state_record, compose({term, 0, last}));

  fs::create_directories(copy_dir / "member/wal");
  fs::copy(data_dir / "member/snap", copy_dir / "member/snap", fs::copy_options::recursive);
  // The name says which index the file starts from.
  replace_whole_file(copy_dir / "member/wal" / log_files(data_dir).begin()->filename(), log.bytes());
}

}  // namespace troth::catalog
