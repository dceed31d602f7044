// Envelopes, whose form is in launch/mail.hpp.
//
// Where checkpoints outlive their cluster, so must messages and emitted files. Each is left in an envelope
// beside them before anyone hears that it is safe, and the job that resumes there begins with them all.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// Each envelope there has its letter's name. Their times of change give the letters' order.
[[nodiscard]] inline fs::path lasting_envelopes(const fs::path& checkpoint_dir, bool is_emitted) {
  return checkpoint_dir / (is_emitted ? "emitted" : "sent");
}

// It has the identity of the nodes that made the emitted files.
[[nodiscard]] inline fs::path emitters_file(const fs::path& checkpoint_dir) {
  return checkpoint_dir / "emitters";
}

// It has the libraries that their tasks had opened, if there were any.
[[nodiscard]] inline fs::path emitters_libraries_file(const fs::path& checkpoint_dir) {
  return checkpoint_dir / "emitters-libraries";
}

// It has the name of each letter whose envelope has been left, and a null after each.
[[nodiscard]] inline fs::path lasting_names(const fs::path& checkpoint_dir, bool is_emitted) {
  return lasting_envelopes(checkpoint_dir, is_emitted) += "-names";
}

struct DamagedEnvelope : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Gives `sink` the letter's bytes. Throws DamagedEnvelope afterwards if they are not as they were written.
Blob read_envelope(const fs::path& envelope, const Sink& sink);

// Makes a private one, whole and synced. `read` calls its argument for each copy of the `bytes` that it
// tries, which returns where they go.
void write_envelope(const fs::path& envelope, std::uint64_t bytes,
                    const std::function<void(const std::function<Sink()>&)>& read);

}  // namespace troth::keeper
