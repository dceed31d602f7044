#include "runtime/driver/prologue.hpp"

#include <sys/ioctl.h>

#include <climits>
#include <csignal>

#include "base/environment.hpp"
#include "base/whole_file.hpp"
#include "launch/driver.hpp"
#include "launch/launch.hpp"
#include "runtime/guest/open_files.hpp"
#include "runtime/guest/seeks.hpp"
#include "runtime/guest/standard_input.hpp"

namespace troth::runtime {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileCall, function, path, error, source, bytes, full_path, stamp, inode,
                                   changed_at)

namespace {

using nlohmann::json;

constexpr const char* early_read =
    "the program reads its standard input before it makes its driver, and the processes that run tasks "
    "cannot be given a pipe, a terminal, a file that has changed, or over 2 GiB; redirect it from a file, "
    "or read it later and pass the values as arguments";
constexpr const char* inherited_read =
    "the program reads a descriptor that it has inherited before it makes its driver, and the processes that "
    "run tasks do not have that; name a file, or read it later and pass the values as arguments";
constexpr const char* late_read =
    "a driver's tasks have its standard input only if that is an unchanged file of up to 2 GiB; read it in "
    "main(), and pass the bytes as an argument";

constinit bool is_repeating = false;
constinit int keeper_socket = -1;
constinit ProgramStart* program_start = nullptr;

// Troth's own descriptors, while tripwires have their numbers: each number, and where it is meanwhile.
constinit std::array<std::pair<int, int>, 2> parked{};

void unpark() {
  for (auto& [number, kept] : parked) {
    if (number == 0) continue;
    dup3(kept, std::exchange(number, 0), O_CLOEXEC);
    close(kept);
  }
}

[[noreturn]] void refuse(const std::string& why) {
  unpark();
  if (keeper_socket < 0) launch::tell_driver(launch::LinkWord::ended, why);
  const std::string line =
      json{{"type", "failed"}, {"error", why}}.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
  if (keeper_socket >= 0) TEMP_FAILURE_RETRY(send(keeper_socket, line.data(), line.size(), MSG_NOSIGNAL));
  std::_Exit(1);
}

// It stands for an input that only the driver has. A read raises a signal before it returns, so no program
// gets to act on what it has read.
class Tripwire {
 public:
  // At each of those `numbers`, which are sorted.
  void lay(const std::vector<int>& numbers) {
    if (numbers.empty()) return;
    std::array<int, 2> ends{};
    const bool is_made = pipe2(ends.data(), O_CLOEXEC) == 0;
    for (int& end : ends) close(std::exchange(end, fcntl(end, F_DUPFD_CLOEXEC, numbers.back() + 1)));
    // Some kernels signal only a read from a full pipe. One byte fills a pipe of one page.
    if (!is_made || fcntl(ends[1], F_SETPIPE_SZ, PIPE_BUF) < 0 || write(ends[1], "\n", 1) != 1 ||
        fcntl(ends[1], F_SETOWN, getpid()) != 0 || fcntl(ends[1], F_SETFL, O_ASYNC) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot watch an input");
    for (const int number : numbers) dup2(ends[0], number);
    feed_ = ends[1];
    drain_ = ends[0];  // so that the pipe has a reader whatever the program closes, or that would signal too
  }

  [[nodiscard]] bool is_laid() const { return feed_ >= 0; }
  [[nodiscard]] bool was_read() const {
    int left = 0;
    return is_laid() && ioctl(feed_, FIONREAD, &left) == 0 && left == 0;
  }

  void lift() const {
    if (!is_laid()) return;
    fcntl(feed_, F_SETFL, 0);
    const std::pair pipe = file_of(drain_);
    for (const int each : open_descriptors()) {
      if (each > STDERR_FILENO && file_of(each) == pipe) close(each);
    }
  }

 private:
  int feed_ = -1;
  int drain_ = -1;
};

constinit Tripwire input_tripwire;
constinit Tripwire inherited_tripwire;

void refuse_if_tripped(int /*signal*/ = 0) {
  if (input_tripwire.was_read()) refuse(early_read);
  if (inherited_tripwire.was_read()) refuse(inherited_read);
}

void lay_tripwires(bool withholds_input, std::vector<int> inherited) {
  // A library's constructor may have opened one, here as in the driver.
  const int last_own = keeper_socket >= 0 ? launch::driver_descriptor + 1 : launch::driver_descriptor;
  std::erase_if(inherited, [&](int number) { return number > last_own && fcntl(number, F_GETFD) >= 0; });
  std::ranges::sort(inherited);
  if (!withholds_input && inherited.empty()) return;
  for (const int number : inherited) {
    if (number > last_own) break;
    parked.at(number - launch::driver_descriptor) = {number,
                                                     fcntl(number, F_DUPFD_CLOEXEC, inherited.back() + 1)};
  }
  (void)std::signal(SIGIO, refuse_if_tripped);
  inherited_tripwire.lay(inherited);
  if (withholds_input) input_tripwire.lay({STDIN_FILENO});
}

void lift_tripwires() {
  if (!input_tripwire.is_laid() && !inherited_tripwire.is_laid()) return;
  refuse_if_tripped();
  if (input_tripwire.is_laid()) withhold_standard_input(late_read);
  input_tripwire.lift();
  inherited_tripwire.lift();
  for (const auto& [number, kept] : parked) {
    if (number != 0 && fcntl(number, F_GETFD) >= 0) refuse(inherited_read);  // it has another use by now
  }
  unpark();
  if (const auto own = std::signal(SIGIO, SIG_DFL); own != refuse_if_tripped) (void)std::signal(SIGIO, own);
}

std::string stamp_of(std::string_view bytes) {
  return fmt::format("{:016x}", XXH3_64bits(bytes.data(), bytes.size()));
}

json read_prologue() {
  std::string bytes;
  if (const char* const path = variable(launch::launch_variable)) {
    const json launch = json::parse(read_whole_file(path));
    keeper_socket = launch.at("control_fd");
    if (!launch.at("inputs").contains(launch::prologue_input))
      throw std::runtime_error("it is over 64 MiB, or the troth command is of another version");
    bytes = read_whole_file(launch["inputs"][launch::prologue_input].get<std::string>());
  } else {
    fcntl(launch::driver_descriptor, F_SETFD, FD_CLOEXEC);
    note_own_descriptor(launch::driver_descriptor);
    bytes = read_whole_file(path_of(launch::prologue_descriptor));
    close(launch::prologue_descriptor);
  }
  const std::size_t head = stamp_of("").size();
  if (bytes.size() < head || !bytes.starts_with(stamp_of(std::string_view(bytes).substr(head))))
    throw std::runtime_error("it is damaged");
  return json::from_cbor(std::string_view(bytes).substr(head));
}

// A job's record has only a plain name for the program, and only UTF-8.
void take_words(std::span<char*> own, const std::vector<std::string>& drivers) {
  if (own.size() != drivers.size()) throw std::runtime_error("it has another number of arguments");
  std::ranges::transform(drivers, own.begin(), [](const std::string& word) { return strdup(word.c_str()); });
  if (own.empty()) return;
  program_invocation_name = own.front();
  program_invocation_short_name = own.front() + (drivers.front().rfind('/') + 1);
}

void repeat(std::span<char*> words) try {
  is_repeating = true;
  unsetenv(launch::driven_variable);  // NOLINT(concurrency-mt-unsafe)
  const json prologue = read_prologue();
  take_words(words, prologue.at("words"));
  lay_tripwires(prologue.at("withholds_input"), prologue.at("descriptors"));
  repeat_file_calls(prologue.at("calls"), keeper_socket >= 0, refuse);
} catch (const std::exception& problem) {
  refuse(fmt::format("cannot repeat what the program did before it made its driver: {}", problem.what()));
}

void record(std::span<char*> words) {
  std::error_code removed;
  program_start = new ProgramStart{.words = {words.begin(), words.end()},
                                   .variables = variables_now(),
                                   .folder = std::filesystem::current_path(removed),
                                   .input_kind = standard_input_kind(),
                                   .input_place = lseek(STDIN_FILENO, 0, SEEK_CUR)};
  fstat(STDIN_FILENO, &program_start->input);
  for (const int each : open_descriptors()) {
    const int flags = fcntl(each, F_GETFL);
    if (each > STDERR_FILENO && flags >= 0 && (flags & O_ACCMODE) != O_WRONLY)
      program_start->descriptors.push_back(each);
  }
  if (variable(launch::launch_variable) == nullptr) record_file_calls();
}

// The C library gives these to every constructor. Only a program that has a driver links this one.
[[gnu::constructor(103)]] void begin_prologue(int argc, char** argv) {
  const int before = errno;
  (variable(launch::driven_variable) != nullptr ? repeat : record)({argv, argv + argc});
  errno = before;
}

}  // namespace

bool runs_drivers_tasks() { return is_repeating; }

Prologue end_prologue() {
  std::vector<FileCall> calls = end_file_calls();
  lift_tripwires();
  return {is_repeating ? ProgramStart{} : std::move(*program_start), std::move(calls)};
}

std::string write_prologue(const Prologue& prologue, bool withholds_input) {
  std::string bytes;
  json::to_cbor({{"words", prologue.start.words},
                 {"withholds_input", withholds_input},
                 {"descriptors", prologue.start.descriptors},
                 {"calls", prologue.calls}},
                bytes);
  return stamp_of(bytes) + bytes;
}

}  // namespace troth::runtime
