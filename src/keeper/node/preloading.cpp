#include "keeper/node/preloading.hpp"

#include <mutex>

#include "control/files.hpp"
#include "launch/file_notes.hpp"

asm(".pushsection .rodata\n"
    "troth_preloaded_begin: .incbin \"" TROTH_PRELOADED
    "\"\n"
    "troth_preloaded_end: .popsection");
extern "C" [[gnu::visibility("hidden")]] const char troth_preloaded_begin[],
    troth_preloaded_end[];  // NOLINT(*-c-arrays)

namespace troth::keeper {

void preload_file_watch(std::map<std::string, std::string>& environment, const fs::path& folder) {
  // No release counts a library with such a name as part of a machine's identity.
  const std::string library = fs::absolute(folder / "ld-troth-notes.so");
  // LD_PRELOAD has no way to quote.
  if (!environment.contains(launch::file_notes_variable) || library.find_first_of(" :") != std::string::npos)
    return;
  static std::mutex writing;
  const std::lock_guard lock(writing);
  if (!fs::exists(library)) replace_file(library, std::string(troth_preloaded_begin, troth_preloaded_end));
  std::string& preloaded = environment["LD_PRELOAD"];
  preloaded += (preloaded.empty() ? "" : ":") + library;
}

}  // namespace troth::keeper
