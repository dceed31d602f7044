#include "runtime/guest/library_requests.hpp"

#include <dlfcn.h>
#include <link.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <mutex>
#include <sstream>

#include "base/whole_file.hpp"
#include "runtime/guest/imports.hpp"

namespace troth::runtime {
namespace {

struct Requests {
  void* dlopen = nullptr;  // the C library's
  std::mutex lock;         // taken after the loader's
  std::set<LibraryRequest> made;
};

// It is never destroyed, since libraries are also opened as the process exits.
Requests* requests = nullptr;

[[gnu::used]] void* note_request(const char* name, int mode, void* caller) asm("troth_note_library_request");

// Returns the function to go on to.
void* note_request(const char* name, int mode, void* caller) {
  if (name == nullptr || *name == 0 || (mode & RTLD_NOLOAD) != 0) return requests->dlopen;
  Dl_info unused{};
  link_map* opener = nullptr;
  dladdr1(caller, &unused, reinterpret_cast<void**>(&opener), RTLD_DL_LINKMAP);
  const std::lock_guard hold(requests->lock);
  requests->made.insert({name, opener != nullptr ? opener->l_name : ""});
  return requests->dlopen;
}

// dlopen() searches the RUNPATH of the file that it returns to, so it must be jumped to, and not called.
[[gnu::naked]] void noting_dlopen() {
  asm("push %rdi; push %rsi; push %rax\n"
      "mov 24(%rsp), %rdx\n"
      "call troth_note_library_request\n"
      "pop %rsi; pop %rsi; pop %rdi\n"
      "jmp *%rax");
}

// What ldd prints for `file`, with `preload` loaded first.
std::string listing_of(std::string file, const std::string& preload) {
  std::vector<std::string> variables{"LD_TRACE_LOADED_OBJECTS=1", "LD_PRELOAD=" + preload};
  // The loader of this process read them at its start, whatever the program has set since.
  std::istringstream at_start(read_whole_file("/proc/self/environ"));
  for (std::string each; std::getline(at_start, each, '\0');) {
    if (!each.starts_with("LD_PRELOAD=")) variables.push_back(each);
  }
  std::vector<char*> environment;
  environment.reserve(variables.size() + 1);
  for (std::string& each : variables) environment.push_back(each.data());
  environment.push_back(nullptr);
  std::string loader = "/lib64/ld-linux-x86-64.so.2";
  const std::array<char*, 3> arguments{loader.data(), file.data(), nullptr};

  // Not a pipe, whose other end a child that a task forks meanwhile would keep open.
  const int output = memfd_create("listing", MFD_CLOEXEC);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  if (posix_spawn(&child, loader.c_str(), &actions, nullptr, arguments.data(), environment.data()) == 0)
    TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  posix_spawn_file_actions_destroy(&actions);
  std::string listing = read_whole_file("/proc/self/fd/" + std::to_string(output));
  close(output);
  if (listing.empty()) throw std::runtime_error("the loader lists nothing for " + file);
  return listing;
}

// Each line is "\tNAME => PATH (0x...)", or "\tPATH (0x...)", or "\tNAME => not found".
void add_listing(const std::string& listing, FoundFiles& found) {
  found.can_load = found.can_load || listing.find(" => not found") == std::string::npos;
  std::istringstream lines(listing);
  for (std::string line; std::getline(lines, line);) {
    const std::size_t arrow = line.find(" => ");
    const std::size_t start = arrow != std::string::npos ? arrow + 4 : 1;
    if (const std::size_t end = line.rfind(" (0x"); end != std::string::npos)
      found.paths.insert(line.substr(start, end - start));
  }
}

}  // namespace

void watch_library_requests() {
  if (requests != nullptr) return;
  requests = new Requests;
  redirect_calls([](std::string_view name, void* function) -> void* {
    if (name != "dlopen") return nullptr;
    requests->dlopen = function;
    return reinterpret_cast<void*>(noting_dlopen);
  });
}

std::set<LibraryRequest> library_requests() {
  if (requests == nullptr) return {};
  const std::lock_guard hold(requests->lock);
  return requests->made;
}

FoundFiles files_found_for(const LibraryRequest& request) {
  const auto& [name, opener] = request;
  FoundFiles found;
  const bool is_path = name.find('/') != std::string::npos && name.find('$') == std::string::npos;
  if (is_path && access(name.c_str(), R_OK) != 0) return found;
  // LD_PRELOAD would take it for two names.
  if (name.find_first_of(" :") != std::string::npos) {
    add_listing(listing_of(name, ""), found);
    return found;
  }
  // A library's dlopen() searches its own RUNPATH, or else the program's RPATH too.
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
  const bool is_in_memory = program.native().starts_with("/memfd:");
  add_listing(listing_of(is_in_memory ? std::filesystem::canonical("/proc/self") / "exe" : program, name),
              found);
  if (!opener.empty() && access(opener.c_str(), R_OK) == 0) add_listing(listing_of(opener, name), found);
  return found;
}

}  // namespace troth::runtime
