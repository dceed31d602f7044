// A domain's part in the notes that a job with --resume keeps on its files. Any job may call these.
#pragma once

namespace troth::runtime {

// Once, before the program's own constructors.
void begin_file_watch();
// Before each checkpoint, from one thread at a time.
void complete_file_notes();

}  // namespace troth::runtime
