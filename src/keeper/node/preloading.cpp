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
  // A shared AddressSanitizer starts only if the first library's path has its name, lest that library's
  // functions hide its own. This one exports none.
  const fs::path detour = fs::absolute(folder / "before-libasan.so");
  const std::string library = detour / ".." / launch::watching_library;
  // LD_PRELOAD has no way to quote.
  if (!environment.contains(launch::file_notes_variable) || library.find_first_of(" :") != std::string::npos)
    return;
  static std::mutex writing;
  const std::lock_guard lock(writing);
  fs::create_directory(detour);
  if (!fs::exists(library))
    replace_file(folder / launch::watching_library, std::string(troth_preloaded_begin, troth_preloaded_end));
  std::string& preloaded = environment["LD_PRELOAD"];
  preloaded += (preloaded.empty() ? "" : ":") + library;
}

}  // namespace troth::keeper
