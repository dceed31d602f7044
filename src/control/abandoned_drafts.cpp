// The name is .draft-HOST-BOOT-PID_NAMESPACE-PID-RANDOM.
#include "control/abandoned_drafts.hpp"

#include <fmt/format.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <mutex>
#include <set>

#include "security/credentials.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t remembered_folders = 4096;
constexpr std::size_t tag_digits = 12;

struct Writers {
  // How the names of drafts begin, each longer than the last.
  std::string of_host;
  std::string of_boot;
  std::string of_namespace;
  bool is_known = false;

  std::mutex mutex;
  std::set<std::string> swept;  // a path would take five times the room
};

std::string tag_of(const std::string& text) {
  Checksum checksum;
  checksum.add(text);
  return checksum.blob().hash.substr(0, tag_digits) + "-";
}

// Never freed, since other threads may go on during exit.
Writers& writers() {
  static Writers* const all = [] {
    utsname system{};
    ::uname(&system);
    const std::string boot = read_text("/proc/sys/kernel/random/boot_id").value_or("");
    std::error_code unknown;
    const std::string space = fs::read_symlink("/proc/self/ns/pid", unknown);
    auto* const made = new Writers;
    made->of_host = ".draft-" + tag_of(system.nodename + read_text("/etc/machine-id").value_or(""));
    made->is_known = !boot.empty() && !space.empty();
    made->of_boot = made->is_known ? made->of_host + tag_of(boot) : ".draft-";
    made->of_namespace = made->of_boot + tag_of(space);
    return made;
  }();
  return *all;
}

bool is_abandoned(const std::string& name, const Writers& here) {
  if (!here.is_known || !name.starts_with(here.of_host)) return false;
  if (!name.starts_with(here.of_boot)) return true;
  if (!name.starts_with(here.of_namespace)) return false;
  pid_t writer = 0;
  std::from_chars(name.data() + here.of_namespace.size(), name.data() + name.size(), writer);
  return writer > 0 && ::kill(writer, 0) != 0 && errno == ESRCH;
}

bool is_first_use(const fs::path& folder, Writers& here) {
  const std::lock_guard lock(here.mutex);
  if (here.swept.size() == remembered_folders) here.swept.clear();
  return here.swept.insert(folder.native()).second;
}

}  // namespace

fs::path new_draft_in(const fs::path& folder) {
  Writers& here = writers();
  if (is_first_use(folder, here)) {
    for (const fs::path& entry : list_folder(folder.empty() ? "." : folder)) {
      if (is_abandoned(entry.filename(), here)) ::unlink(entry.c_str());
    }
  }
  return folder / fmt::format("{}{}-{}", here.of_namespace, ::getpid(), security::random_hex(8));
}

}  // namespace troth::keeper
