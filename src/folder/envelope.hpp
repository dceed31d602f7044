// Reading the envelope in which a node has put an emitted file; launch/mail.hpp has its form.
//
// A job that resumes in a later cluster does not emit again what its checkpoint counts as emitted. So where
// checkpoints outlive the cluster, each envelope is left beside them before its task hears that it is safe.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// In --checkpoint-dir. Each envelope has its file's name.
inline constexpr const char* lasting_envelopes_folder = "emitted";

// Gives `sink` the file's bytes. Throws afterwards if they are damaged.
Blob read_envelope(const fs::path& envelope, const Sink& sink);

void leave_envelope(const fs::path& envelope, const fs::path& checkpoint_dir, const std::string& name);

}  // namespace troth::keeper
