#include "cli/launch/standard_input.hpp"

#include <poll.h>
#include <sys/stat.h>

#include "cli/launch/slurm_allocation.hpp"
#include "folder/job_inputs.hpp"

namespace troth::cli {

namespace {

void withhold_beginning(Parcel& parcel) {
  parcel.submission.inputs.erase(keeper::beginning_of_input);
  std::erase_if(parcel.files, [&](const auto& file) { return file.second == parcel.standard_input->path(); });
}

}  // namespace

void settle_standard_input(keeper::Submission& submission, std::chrono::milliseconds patience) {
  if (!submission.lacks_standard_input || submission.inputs.contains(keeper::beginning_of_input) ||
      ::isatty(STDIN_FILENO) != 0)
    return;
  pollfd state{STDIN_FILENO, POLLIN, 0};
  ::poll(&state, 1, static_cast<int>(patience.count()));
  submission.lacks_standard_input = standard_input_kind() != InputKind::empty;
}

bool read_standard_input(const std::function<void(std::uint64_t)>& require_fit, const keeper::Sink& sink,
                         const std::function<bool()>& has_enough) {
  const InputKind kind = standard_input_kind();
  if (kind == InputKind::empty) return true;
  // A loop in a script may be reading the same file, so its position stays.
  const bool is_file = kind == InputKind::file;
  const off_t start = is_file ? ::lseek(STDIN_FILENO, 0, SEEK_CUR) : 0;
  if (struct stat input{}; is_file && ::fstat(STDIN_FILENO, &input) == 0)
    require_fit(std::max<off_t>(input.st_size - start, 0));

  std::array<char, 65536> chunk{};
  for (off_t copied = 0;; check_interrupt()) {
    if (has_enough && has_enough()) return false;
    constexpr int look_up_after_ms = 100;
    if (pollfd ready{STDIN_FILENO, POLLIN, 0}; ::poll(&ready, 1, look_up_after_ms) <= 0) continue;
    const ssize_t count = is_file ? ::pread(STDIN_FILENO, chunk.data(), chunk.size(), start + copied)
                                  : ::read(STDIN_FILENO, chunk.data(), chunk.size());
    if (count == 0) return true;
    if (count < 0 && (errno == EINTR || errno == EAGAIN)) continue;
    if (count < 0) keeper::throw_errno("cannot read the standard input");
    require_fit(copied += count);
    sink({chunk.data(), static_cast<std::size_t>(count)});
  }
}

void add_standard_input(Parcel& parcel, const std::function<bool()>& has_enough) {
  auto& inputs = parcel.submission.inputs;
  if (!parcel.standard_input)
    parcel.standard_input = std::make_shared<keeper::Draft>(fs::temp_directory_path());
  keeper::Draft& copy = *parcel.standard_input;
  const auto require_fit = [earlier = copy.blob().bytes](std::uint64_t bytes) {
    if (earlier + bytes > most_input_bytes)
      throw std::runtime_error("the standard input is over the limit of 2 GiB");
  };
  const bool is_whole =
      read_standard_input(require_fit, std::bind_front(&keeper::Draft::append, &copy), has_enough);
  withhold_beginning(parcel);
  parcel.files.try_emplace(copy.blob().hash, copy.path());
  inputs[is_whole ? launch::standard_input : keeper::beginning_of_input] = copy.blob();
  parcel.submission.lacks_standard_input = !is_whole;
  if (!is_whole) return;
  // srun makes a pipe of a file, and if that is out of sight it is known only by its bytes, as one that has
  // moved is.
  if (!slurm_variable("SLURM_STEP_ID").empty() &&
      keeper::origin_of(parcel.submission, launch::standard_input).empty())
    keeper::note_origin(parcel.submission, launch::standard_input,
                        input_of_srun(copy.blob()).value_or("/dev/null"));
}

void add_input_if_it_ends(Parcel& parcel) {
  pollfd state{STDIN_FILENO, POLLIN, 0};
  if (!parcel.submission.lacks_standard_input || ::poll(&state, 1, 0) <= 0) return;
  constexpr std::uint64_t least_step_bytes = 256 << 10;
  std::uint64_t next_step = 0;
  Instant deadline;
  add_standard_input(parcel, [&] {
    if (const std::uint64_t bytes = parcel.standard_input->blob().bytes; bytes >= next_step) {
      next_step = bytes + least_step_bytes;
      deadline = keeper::now() + std::chrono::seconds(2);
    }
    return next_step + least_step_bytes > most_input_bytes || keeper::now() > deadline;
  });
  if (parcel.submission.lacks_standard_input) withhold_beginning(parcel);
}

}  // namespace troth::cli
