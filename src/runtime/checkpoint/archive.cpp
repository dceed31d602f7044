#include "runtime/checkpoint/archive.hpp"

#include <fmt/format.h>
#include <xxhash.h>

namespace troth::runtime {
namespace {

constexpr std::string_view manifest_tag = "troth-manifest-v4\n";

std::uint64_t checksum(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string ending_for(Bytes manifest) { return fmt::format("-{:016x}.manifest", checksum(manifest)); }

}  // namespace

ByteWriter Manifest::encode() const {
  ByteWriter out;
  out.append(std::as_bytes(std::span(manifest_tag)));
  out.put(finished_tasks);
  out.put_all(homes);
  out.put(std::uint64_t{files.size()});
  for (const DataFile& file : files) {
    out.put_all(file.name);
    out.put(file.seed);
    out.put(file.bytes);
    out.put(file.records);
    out.put_all(file.live);
    out.put(file.spill);
  }
  out.put_all(wide);
  out.put_all(logical_machines);
  out.put_all(bindings);
  libraries.encode(out);
  out.put(checksum(out.bytes()));
  return out;
}

Manifest Manifest::decode(Bytes bytes) {
  ByteReader whole(bytes);
  ByteReader in(whole.take(bytes.size() - sizeof(std::uint64_t)));
  if (whole.get<std::uint64_t>() != checksum(in.rest())) throw Malformed("its checksum is wrong");
  if (!std::ranges::equal(in.take(manifest_tag.size()), std::as_bytes(std::span(manifest_tag)))) {
    throw Malformed("it is of an unknown version");
  }
  Manifest manifest{in.get<std::uint64_t>(), in.get_all<std::vector<Shards>>(), {}};
  for (auto left = in.get<std::uint64_t>(); left > 0; --left) {
    DataFile file{{in.get_all<std::string>(), in.get<std::uint64_t>(), in.get<std::uint64_t>(),
                   in.get<std::uint32_t>()},
                  in.get_all<std::vector<std::uint8_t>>(),
                  in.get<BlockName>()};
    if (!file.is_spill() && file.live.size() * 8 < file.records)
      throw Malformed("a file's list of records is cut short");
    manifest.files.push_back(std::move(file));
  }
  manifest.wide = in.get_all<std::vector<Address>>();
  manifest.logical_machines = in.get_all<std::vector<Holding>>();
  manifest.bindings = in.get_all<std::vector<Binding>>();
  manifest.libraries = OpenedLibraries::decode(in);
  return manifest;
}

std::string Manifest::write(Disk& disk, const std::string& stem) const {
  const ByteWriter encoded = encode();
  std::string name = stem + ending_for(encoded.bytes());
  disk.append(name, encoded.bytes());
  return name;
}

Manifest Manifest::read(Disk& disk, const std::string& name) {
  std::vector<std::byte> bytes;
  std::size_t size = 0;
  while (size == bytes.size()) {
    bytes.resize(2 * size + (std::size_t{64} << 10));
    size += disk.read(name, size, std::span(bytes).subspan(size));
  }
  bytes.resize(size);
  Manifest manifest = decode(bytes);
  if (!name.ends_with(ending_for(bytes))) throw Malformed("it belongs to another checkpoint");
  return manifest;
}

}  // namespace troth::runtime
