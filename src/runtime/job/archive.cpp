#include "runtime/job/archive.hpp"

#include <xxhash.h>

namespace troth::runtime {
namespace {

constexpr std::string_view manifest_tag = "troth-manifest-v2\n";

std::uint64_t checksum(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

void expect_tag(ByteReader& in, std::string_view tag) {
  if (!std::ranges::equal(in.take(tag.size()), std::as_bytes(std::span(tag)))) {
    throw Malformed("it is damaged, or of an unknown version");
  }
}

}  // namespace

ByteWriter Manifest::encode() const {
  ByteWriter out;
  out.append(std::as_bytes(std::span(manifest_tag)));
  out.put(finished_tasks);
  out.put_all(spaces);
  out.put(std::uint64_t{files.size()});
  for (const DataFile& file : files) {
    out.put_all(file.name);
    out.put(file.bytes);
    out.put(file.records);
    out.put_all(file.live);
  }
  out.put_all(wide);
  out.put_all(logical_machines);
  out.put(checksum(out.bytes()));
  return out;
}

Manifest Manifest::decode(Bytes bytes) {
  ByteReader whole(bytes);
  ByteReader in(whole.take(bytes.size() - sizeof(std::uint64_t)));
  if (whole.get<std::uint64_t>() != checksum(in.rest())) throw Malformed("its checksum is wrong");
  expect_tag(in, manifest_tag);
  Manifest manifest{in.get<std::uint64_t>(), in.get_all<std::vector<Space>>(), {}};
  for (auto left = in.get<std::uint64_t>(); left > 0; --left) {
    DataFile file{in.get_all<std::string>(), in.get<std::uint64_t>(), in.get<std::uint32_t>(),
                  in.get_all<std::vector<std::uint8_t>>()};
    if (file.live.size() * 8 < file.records) throw Malformed("a file's list of records is cut short");
    manifest.files.push_back(std::move(file));
  }
  manifest.wide = in.get_all<std::vector<Address>>();
  // Version 0.2.0 ends here.
  if (!in.rest().empty()) manifest.logical_machines = in.get_all<std::vector<Holding>>();
  return manifest;
}

void read_records(Bytes contents, const DataFile& file,
                  const std::function<void(std::uint32_t, Bytes)>& visit) {
  ByteReader in(contents);
  expect_tag(in, data_tag);
  for (std::uint32_t index = 0; index < file.records; ++index) {
    const Bytes record = in.take(in.get<std::uint64_t>());
    const auto expected = in.get<std::uint64_t>();
    if (!file.is_live(index)) continue;
    // The index seeds the checksum, so a damaged size cannot pass one record off as another.
    if (XXH3_64bits_withSeed(record.data(), record.size(), index) != expected) {
      throw Malformed("a record's checksum is wrong");
    }
    visit(index, record);
  }
}

}  // namespace troth::runtime
