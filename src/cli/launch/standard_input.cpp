#include "cli/launch/standard_input.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "cli/launch/slurm_allocation.hpp"

namespace troth::cli {

InputKind standard_input_kind() {
  struct stat input {};
  struct stat nothing {};
  // nohup leaves one that is open only for writing.
  if (::fstat(STDIN_FILENO, &input) != 0 || (::fcntl(STDIN_FILENO, F_GETFL) & O_ACCMODE) == O_WRONLY)
    return InputKind::empty;
  if (S_ISREG(input.st_mode)) {
    // A file in /proc has contents and no size.
    const off_t start = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
    char first = 0;
    return start < input.st_size || ::pread(STDIN_FILENO, &first, 1, start) > 0 ? InputKind::file
                                                                                : InputKind::empty;
  }
  if (S_ISCHR(input.st_mode)) {
    const bool null = ::stat("/dev/null", &nothing) == 0 && input.st_rdev == nothing.st_rdev;
    return null ? InputKind::empty : InputKind::open;
  }
  pollfd state{STDIN_FILENO, POLLIN, 0};
  ::poll(&state, 1, 0);
  // A socket that has ended is readable too.
  if (char byte = 0; S_ISSOCK(input.st_mode) && ::recv(STDIN_FILENO, &byte, 1, MSG_PEEK | MSG_DONTWAIT) == 0)
    return InputKind::empty;
  if ((state.revents & POLLHUP) == 0) return InputKind::open;
  return (state.revents & POLLIN) != 0 ? InputKind::whole : InputKind::empty;
}

void settle_standard_input(keeper::Submission& submission, std::chrono::milliseconds patience) {
  if (!submission.lacks_standard_input || ::isatty(STDIN_FILENO) != 0) return;
  pollfd state{STDIN_FILENO, POLLIN, 0};
  ::poll(&state, 1, static_cast<int>(patience.count()));
  submission.lacks_standard_input = standard_input_kind() != InputKind::empty;
}

void read_standard_input(const std::function<void(std::uint64_t)>& require_fit, const keeper::Sink& sink) {
  const InputKind kind = standard_input_kind();
  if (kind == InputKind::empty) return;
  // A loop in a script may be reading the same file, so its position stays.
  const bool is_file = kind == InputKind::file;
  const off_t start = is_file ? ::lseek(STDIN_FILENO, 0, SEEK_CUR) : 0;
  if (struct stat input{}; is_file && ::fstat(STDIN_FILENO, &input) == 0)
    require_fit(std::max<off_t>(input.st_size - start, 0));

  std::array<char, 65536> chunk{};
  for (off_t copied = 0;; check_interrupt()) {
    constexpr int look_up_after_ms = 100;
    if (pollfd ready{STDIN_FILENO, POLLIN, 0}; ::poll(&ready, 1, look_up_after_ms) <= 0) continue;
    const ssize_t count = is_file ? ::pread(STDIN_FILENO, chunk.data(), chunk.size(), start + copied)
                                  : ::read(STDIN_FILENO, chunk.data(), chunk.size());
    if (count == 0) return;
    if (count < 0 && (errno == EINTR || errno == EAGAIN)) continue;
    if (count < 0) keeper::throw_errno("cannot read the standard input");
    require_fit(copied += count);
    sink({chunk.data(), static_cast<std::size_t>(count)});
  }
}

void add_standard_input(Parcel& parcel) {
  const auto require_fit = [](std::uint64_t bytes) {
    if (bytes > std::uint64_t{2} << 30)
      throw std::runtime_error("the standard input is over the limit of 2 GiB");
  };
  keeper::Draft& copy =
      *parcel.copies.emplace_back(std::make_shared<keeper::Draft>(fs::temp_directory_path()));
  read_standard_input(require_fit, std::bind_front(&keeper::Draft::append, &copy));
  parcel.files[copy.blob().hash] = copy.path();
  parcel.submission.inputs[launch::standard_input] = copy.blob();
  parcel.submission.lacks_standard_input = false;
  // srun makes a pipe of a file, and if that is out of sight it is known only by its bytes, as one that has
  // moved is.
  if (!slurm_variable("SLURM_STEP_ID").empty() &&
      keeper::origin_of(parcel.submission, launch::standard_input).empty())
    keeper::note_origin(parcel.submission, launch::standard_input,
                        input_of_srun(copy.blob()).value_or("/dev/null"));
}

Parcel wrap_with_input(Parcel parcel, Client& client, const Json& first, const std::function<void()>& check) {
  if (standard_input_kind() == InputKind::open) {
    remark("troth: the program reads its standard input; {}\n",
           ::isatty(STDIN_FILENO) != 0 ? "end it with Ctrl-D" : "it starts again once that has ended");
  }
  const Addressee earlier{first.at("id"), first.at("life")};
  parcel.submission.id = id_with_input(earlier.id);
  parcel.submission.origins["follows"] = earlier.life;
  add_standard_input(parcel);
  // It emits its files again.
  Correspondent mail(client, check);
  while (parcel.letters.size() < first.at("messages")) {
    const Json listed = mail.look(earlier, {{"emitted", false}, {"after", parcel.letters.size()}});
    for (const keeper::Letter& message : listed.at("letters").get<std::vector<keeper::Letter>>()) {
      std::shared_ptr<keeper::Draft> copy;
      const auto begin = [&] {
        copy = std::make_shared<keeper::Draft>(fs::temp_directory_path());
        return std::bind_front(&keeper::Draft::append, copy.get());
      };
      mail.read(earlier, message, begin, false);
      copy->close();
      const auto read = [copy](const keeper::Sink& sink) { keeper::read_chunks(copy->path(), sink); };
      parcel.letters.push_back({false, {{message.name, read}}});
    }
  }
  return parcel;
}

}  // namespace troth::cli
