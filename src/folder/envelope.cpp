#include "folder/envelope.hpp"

#include "folder/letter.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

Blob read_envelope(const fs::path& envelope, const Sink& sink) {
  const std::uint64_t end = fs::file_size(envelope) - launch::envelope_checksum_bytes;
  Checksum checksum;
  std::string expected;
  std::uint64_t offset = 0;
  read_chunks(envelope, [&](std::string_view chunk) {
    const auto within = [&](std::uint64_t at) {
      return std::clamp(at, offset, offset + chunk.size()) - offset;
    };
    const std::string_view bytes = chunk.substr(0, within(end)).substr(within(sizeof end));
    checksum.add(bytes);
    sink(bytes);
    expected += chunk.substr(within(end));
    offset += chunk.size();
  });
  if (checksum.blob().hash != expected)
    throw DamagedEnvelope(envelope.string() + " changed on the disk after it was written");
  return checksum.blob();
}

void write_envelope(const fs::path& envelope, std::uint64_t bytes,
                    const std::function<void(const std::function<Sink()>&)>& read) {
  const fs::path folder = envelope.parent_path();
  make_durable_folder(folder);
  std::unique_ptr<Draft> draft;
  std::unique_ptr<Checksum> checksum;
  read([&] {
    checksum = std::make_unique<Checksum>();
    draft = std::make_unique<Draft>(folder.parent_path());  // where it cannot be taken for a letter
    draft->append({reinterpret_cast<const char*>(&bytes), sizeof bytes});
    return [&](std::string_view some) {
      checksum->add(some);
      draft->append(some);
    };
  });
  draft->append(checksum->blob().hash);
  draft->close();
  fs::last_write_time(draft->path(), fs::file_time_type::clock::now());  // the kernel's own is coarse
  OpenFile(draft->path(), O_RDONLY).sync();
  draft->publish_private(envelope);
  sync_name(envelope);
}

}  // namespace troth::keeper
