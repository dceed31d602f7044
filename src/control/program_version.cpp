#include "control/program_version.hpp"

#include <elf.h>

#include <cstring>

#include "launch/launch.hpp"

namespace troth::keeper {

std::string describe_other_version(const std::string& program) {
  return program +
         " was built with another version of Troth; rebuild it with the cluster's, and submit it again";
}

bool has_another_runtime(const fs::path& program) {
  constexpr std::size_t longest_text = 64;
  bool is_first = true;
  bool is_binary = false;
  bool names_launch = false;
  bool reads_launch = false;
  bool is_marked = false;
  std::string window;
  read_chunks(program, [&](std::string_view bytes) {
    if (std::exchange(is_first, false)) is_binary = bytes.starts_with(ELFMAG);
    if (!is_binary || is_marked) return;
    window.erase(0, window.size() - std::min(window.size(), longest_text)).append(bytes);
    const auto has = [&](std::string_view text) {
      return ::memmem(window.data(), window.size(), text.data(), text.size()) != nullptr;
    };
    // Every release's runtime has these two.
    names_launch = names_launch || has(launch::launch_variable);
    reads_launch = reads_launch || has("listener_fd");
    is_marked = has(launch::protocol_mark);
  });
  return names_launch && reads_launch && !is_marked;
}

}  // namespace troth::keeper
