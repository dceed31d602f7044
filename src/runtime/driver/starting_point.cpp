#include "runtime/driver/starting_point.hpp"

#include <sys/mman.h>
#include <sys/wait.h>

#include <sstream>

#include "base/c_strings.hpp"
#include "base/environment.hpp"
#include "base/linux.hpp"
#include "base/whole_file.hpp"
#include "launch/driver.hpp"
#include "launch/launch.hpp"
#include "runtime/guest/seeks.hpp"
#include "troth/error.hpp"

namespace troth::runtime {
namespace {

namespace fs = std::filesystem;
using Names = std::vector<std::string>;

// Of the calling thread, since the first may have ended.
constexpr const char* own_program = "/proc/thread-self/exe";
// The program's own files get the numbers that they would have had.
constexpr int first_held_descriptor = 64;

std::string value_in(Names variables, std::string_view name) {
  const char* const value = variable(name, pointers_to(variables).data());
  return value != nullptr ? value : "";
}

// Troth's own settings are as the prologue has left them.
Names settings_now() {
  const bool is_forwarded =
      variable("OMPI_COMM_WORLD_RANK") != nullptr && variable("TROTH_CLUSTER") == nullptr;
  Names settings;
  for (std::string each : variables_now()) {
    if (is_forwarded && each.starts_with(launch::forwarded_prefix))
      each.erase(0, launch::forwarded_prefix.size());
    if (each.starts_with("TROTH_")) settings.push_back(std::move(each));
  }
  return settings;
}

// A count of threads is main()'s alone, as on a cluster, unless TROTH_SUBMIT gives it to the job.
Names variables_for_companion(Names at_start) {
  const auto counts_threads = [](std::string_view entry) {
    return std::ranges::count(launch::thread_count_variables, entry.substr(0, entry.find('='))) != 0;
  };
  Names chosen = settings_now();
  std::istringstream options(value_in(chosen, "TROTH_SUBMIT"));
  Names wished;
  for (std::string word; options >> word;) {
    std::erase_if(word, [](char each) { return each == '"' || each == '\''; });
    if (word.starts_with("--env=")) word.erase(0, word.find('=') + 1);
    if (!counts_threads(word)) continue;
    if (word.find('=') == std::string::npos) word += '=' + value_in(at_start, word);
    wished.insert(wished.begin(), word);  // the last one counts
  }
  std::erase_if(at_start,
                [&](const std::string& each) { return each.starts_with("TROTH_") || counts_threads(each); });
  for (const Names& more : {wished, at_start}) chosen.insert(chosen.end(), more.begin(), more.end());
  chosen.push_back(fmt::format("{}=1", launch::driven_variable));
  return chosen;
}

std::string folder_now() {
  std::error_code removed;
  return fs::current_path(removed);
}

// The descriptors that the companion gets, by their numbers there. It shares the driver's output.
class Handover {
 public:
  Handover() = default;
  ~Handover() {
    for (const auto& [number, own] : given_) close(own);
  }
  Handover(const Handover&) = delete;
  Handover& operator=(const Handover&) = delete;

  // Takes `descriptor`.
  int give(int number, int descriptor, const char* what) {
    const int copy = descriptor >= 0 ? fcntl(descriptor, F_DUPFD_CLOEXEC, first_free) : -1;
    const int cause = errno;
    close(descriptor);
    if (copy < 0)
      throw error(fmt::format("cannot open {}: {}", what, std::generic_category().message(cause)));
    return given_.emplace_back(number, copy).second;
  }

  // In the child.
  void apply() const {
    for (const auto& [number, own] : given_) dup2(own, number);
    close_from(given_.back().first + 1);
  }

 private:
  static constexpr int first_free = launch::program_descriptor + 1;
  std::vector<std::pair<int, int>> given_;
};

// No fork() is needed, which some MPI libraries do not survive, and posix_spawn() cannot `prepare`.
// That may make only system calls, and returns false if one has failed.
template <class Prepare>
pid_t start_process(const std::string& program, Names words, Names variables, const Prepare& prepare) {
  const std::vector<char*> word_list = pointers_to(words);
  const std::vector<char*> variable_list = pointers_to(variables);
  sigset_t signals;
  sigset_t before;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, &before);
  sigemptyset(&signals);
  volatile int cause = 0;
  const pid_t pid = vfork();  // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  // NOLINTBEGIN(clang-analyzer-unix.Vfork)
  if (pid == 0) {
    constexpr std::array<std::uint64_t, 4> default_action{};
    for (int signal = 1; signal < NSIG; ++signal)
      syscall(SYS_rt_sigaction, signal, &default_action, nullptr, NSIG / 8);
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &signals, nullptr, NSIG / 8);
    if (prepare()) execve(program.c_str(), word_list.data(), variable_list.data());
    cause = errno;
    _exit(1);
  }
  // NOLINTEND(clang-analyzer-unix.Vfork)
  if (pid < 0) cause = errno;
  if (pid > 0 && cause != 0) waitpid(pid, nullptr, 0);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (cause == 0) return pid;
  throw error(fmt::format("cannot start {}: {}", program, std::generic_category().message(cause)));
}

}  // namespace

StartingPoint::Held::Held(const std::string& path, int flags)
    : descriptor_(open(path.c_str(), flags | O_CLOEXEC)) {
  if (descriptor_ < 0) return;
  close(std::exchange(descriptor_, fcntl(descriptor_, F_DUPFD_CLOEXEC, first_held_descriptor)));
  file_ = file_of(descriptor_);
}

int StartingPoint::Held::get() const {
  return descriptor_ >= 0 && file_of(descriptor_) == file_ ? descriptor_ : -1;
}

// A node begins where the program began, and `troth link` where the prologue has ended.
StartingPoint::StartingPoint(Prologue prologue)
    : prologue_(std::move(prologue)),
      cluster_(value_in(settings_now(), "TROTH_CLUSTER")),
      variables_(variables_for_companion(prologue_.start.variables)),
      folder_name_(is_on_cluster() ? folder_now() : prologue_.start.folder),
      folder_(folder_name_ == folder_now() ? "." : folder_name_, O_PATH | O_DIRECTORY),
      input_(prologue_.start.input_kind == InputKind::file ? path_of(STDIN_FILENO) : "", O_PATH),
      mask_(umask(0)) {
  umask(mask_);
  for (int each = 0; rlimit & limit : limits_) getrlimit(each++, &limit);
}

std::string StartingPoint::scratch_folder() const {
  const std::string chosen = value_in(variables_, "TMPDIR");
  return fs::path(folder_name_) / (chosen.empty() ? "/var/tmp" : chosen);
}

std::string StartingPoint::find_troth_command() const {
  if (std::string chosen = value_in(variables_, "TROTH_COMMAND"); !chosen.empty()) return chosen;
  std::istringstream folders(fs::read_symlink(own_program).parent_path().string() + ':' +
                             value_in(variables_, "PATH"));
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path command = fs::path(folder_name_) / folder / "troth";
    if (std::error_code ignored; fs::is_regular_file(command, ignored)) return command;
  }
  throw error("TROTH_CLUSTER needs the troth command; put its folder on PATH, or its path in TROTH_COMMAND");
}

int StartingPoint::open_input() const {
  const ProgramStart& start = prologue_.start;
  if (start.input_kind == InputKind::empty) return open("/dev/null", O_RDONLY | O_CLOEXEC);
  const auto state_of = [](const struct stat& file) {
    return std::tuple(file.st_dev, file.st_ino, file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
  };
  if (struct stat now{}; fstat(input_.get(), &now) != 0 || state_of(now) != state_of(start.input) ||
                         std::cmp_greater(now.st_size - start.input_place, most_input_bytes))
    return -1;
  const int input = open(fmt::format("/proc/thread-self/fd/{}", input_.get()).c_str(), O_RDONLY | O_CLOEXEC);
  lseek(input, start.input_place, SEEK_SET);
  return input;
}

pid_t StartingPoint::start_companion(int socket) const {
  const std::string program = is_on_cluster() ? find_troth_command() : own_program;
  Names words = prologue_.start.words;
  if (is_on_cluster()) words.insert(words.begin(), {program, "link", "--dir", cluster_, "--"});
  Handover handover;
  const int input = open_input();
  handover.give(STDIN_FILENO, input >= 0 ? input : open("/dev/null", O_RDONLY | O_CLOEXEC),
                "the standard input");
  handover.give(launch::driver_descriptor, fcntl(socket, F_DUPFD_CLOEXEC, 0), "a socket");
  write_all(
      handover.give(launch::prologue_descriptor, memfd_create("prologue", MFD_CLOEXEC), "a file in memory"),
      write_prologue(prologue_, input < 0), "a file in memory");
  if (is_on_cluster())
    handover.give(launch::program_descriptor, open(own_program, O_PATH | O_CLOEXEC), own_program);
  const int folder = folder_.get();
  // It has a session of its own, so that a key at the terminal is for the driver alone.
  return start_process(program, std::move(words), variables_, [&] {
    setsid();
    umask(mask_);
    if (has_cpus_) (void)cpus_.apply();
    const bool has_folder = folder >= 0 ? fchdir(folder) == 0 : chdir(folder_name_.c_str()) == 0;
    if (!has_folder) return false;
    handover.apply();
    for (int each = 0; const rlimit& limit : limits_) setrlimit(each++, &limit);
    return true;
  });
}

}  // namespace troth::runtime
