// A checkpoint's files. Any bytes are read or refused, and damage to a sound file never changes what is read.
#include <xxhash.h>

#include "base/require.hpp"
#include "runtime/checkpoint/archive.hpp"

namespace troth::runtime {
namespace {

using Contents = std::vector<std::byte>;
using Records = std::map<std::uint32_t, Contents>;

Contents copy_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

// Two bytes choose a place. A third is mixed into the file there, or cuts it short if it is 0.
Contents damaged(Bytes sound, ByteReader& choices) {
  Contents bytes = copy_of(sound);
  const std::size_t at = choices.get<std::uint16_t>() % bytes.size();
  const auto change = choices.get<std::byte>();
  if (change == std::byte{0}) return copy_of(sound.first(at));
  bytes[at] ^= change;
  return bytes;
}

// With a right checksum, so that the fields behind it are reached.
void read_any_manifest(Bytes body) {
  ByteWriter sealed;
  sealed.append(body);
  sealed.put(XXH3_64bits(body.data(), body.size()));
  const Manifest manifest = Manifest::decode(copy_of(sealed.bytes()));
  const ByteWriter again = manifest.encode();
  require(std::ranges::equal(Manifest::decode(again.bytes()).encode().bytes(), again.bytes()),
          "a manifest changed on a trip");
  for (const DataFile& file : manifest.files) {
    if (file.records != 0) (void)file.is_live(file.records - 1);
  }
  ByteReader choices(body.last(3));
  (void)Manifest::decode(damaged(again.bytes(), choices));
  require(false, "a damaged manifest was accepted");
}

struct OneFile final : Disk {
  void append(const std::string& /*name*/, Bytes bytes) override {
    contents.insert(contents.end(), bytes.begin(), bytes.end());
  }
  std::size_t read(const std::string& /*name*/, std::uint64_t offset, std::span<std::byte> into) override {
    const Bytes rest = Bytes(contents).subspan(std::min(offset, contents.size()));
    return std::ranges::copy(rest.first(std::min(rest.size(), into.size())), into.begin()).out - into.begin();
  }
  void link(const std::string& /*name*/, const std::string& /*new_name*/) override {}
  void remove(const std::string& /*name*/) override {}

  Contents contents;
};

Records records_in(const Contents& contents, const DataFile& file) {
  OneFile disk;
  disk.contents = contents;
  RecordReader in(disk, file);
  Records records;
  for (std::uint32_t index = 0; index < file.records; ++index) {
    Contents record(in.begin());
    if (!file.is_live(index)) {
      in.skip();
      continue;
    }
    in.read(record);
    in.end();
    records[index] = record;
  }
  return records;
}

void read_any_data(ByteReader in) {
  DataFile file{{.bytes = in.rest().size(), .records = in.get<std::uint8_t>()}};
  file.live.resize(file.records / 8 + 1, in.get<std::uint8_t>());
  records_in(copy_of(in.rest()), file);
}

void damage_sound_data(ByteReader in) {
  const std::uint32_t count = in.get<std::uint8_t>() % 8U;
  DataFile file{{}, {in.get<std::uint8_t>()}};
  OneFile sound;
  RecordWriter out(sound, RecordFile::named("sound", {}));
  Records written;
  for (std::uint32_t index = 0; index < count; ++index) {
    const Bytes record = in.take(in.get<std::uint8_t>());
    out.add(record.first(record.size() / 2), record.subspan(record.size() / 2));
    if (file.is_live(index)) written[index] = copy_of(record);
  }
  out.flush();
  static_cast<RecordFile&>(file) = out.file();
  try {
    require(records_in(sound.contents, file) == written, "a sound file was misread");
  } catch (const Malformed&) {
    require(false, "a sound file was refused");
  }
  Contents contents = sound.contents;
  while (!contents.empty()) {
    contents = damaged(contents, in);
    require(records_in(contents, file) == written, "damage changed a record");
  }
}

}  // namespace
}  // namespace troth::runtime

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace troth::runtime;
  try {
    ByteReader in(std::as_bytes(std::span(data, size)));
    switch (in.get<char>()) {
      case 'm':
        read_any_manifest(in.rest());
        break;
      case 'd':
        read_any_data(in);
        break;
      case 's':
        damage_sound_data(in);
        break;
      default:
        (void)Manifest::decode(in.rest());
    }
  } catch (const Malformed&) {
  }
  return 0;
}
