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
    throw std::runtime_error(envelope.string() + " changed on the disk after it was written");
  return checksum.blob();
}

void leave_envelope(const fs::path& envelope, const fs::path& checkpoint_dir, const std::string& name) {
  Draft draft(checkpoint_dir);
  read_chunks(envelope, std::bind_front(&Draft::append, &draft));
  make_durable_folder(checkpoint_dir / lasting_envelopes_folder);
  put_in_place(draft, checkpoint_dir / lasting_envelopes_folder / plain_name(name));
}

}  // namespace troth::keeper
