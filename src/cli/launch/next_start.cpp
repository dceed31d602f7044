#include "cli/launch/next_start.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "base/seconds.hpp"
#include "cli/launch/standard_input.hpp"
#include "folder/job_inputs.hpp"
#include "launch/resuming.hpp"

namespace troth::cli {

namespace {

constexpr std::string_view input_mark = "-input";

// 0 for a job's first start.
unsigned restarts_of(const std::string& id) {
  const std::size_t mark = id.rfind(input_mark);
  if (mark == std::string::npos) return 0;
  unsigned restarts = 1;
  std::from_chars(id.data() + mark + input_mark.size(), id.data() + id.size(), restarts);
  return restarts;
}

// main() may want only a line of an input that never ends. So it gets what comes before a silence, and is
// started again if it wants more. For a pipe the limits grow, so that those starts are few.
void add_more_for_main(Parcel& parcel, unsigned restarts, double seconds_to_start) {
  const auto sent = parcel.submission.inputs.find(keeper::beginning_of_input);
  std::uint64_t bytes = sent != parcel.submission.inputs.end() ? sent->second.bytes : 0;
  const std::uint64_t most_bytes = std::max(8 * bytes, std::uint64_t{64} << 20);
  const double growth = std::pow(::isatty(STDIN_FILENO) != 0 ? 1 : 1.5, restarts);
  const Duration silence = to_duration(std::max(0.25 * growth, seconds_to_start));
  Instant deadline = Instant::max();
  Instant silent_at = Instant::max();
  add_standard_input(parcel, [&] {
    if (std::exchange(bytes, parcel.standard_input->blob().bytes) != parcel.standard_input->blob().bytes) {
      silent_at = keeper::now() + silence;
      deadline = std::min(deadline, silent_at + to_duration(5 * growth * growth));
    }
    return bytes >= most_bytes || keeper::now() > std::min(deadline, silent_at);
  });
}

void add_more_input(Parcel& parcel, Client& client, const Json& first, const std::function<void()>& check) {
  const Addressee earlier{first.at("id"), first.at("life")};
  // Once main() has called troth::run, it can be asked for only as a whole.
  const bool wants_all = !first.value("start_seconds", Json()).is_null();
  if (standard_input_kind() == InputKind::open && (wants_all || restarts_of(earlier.id) == 0)) {
    remark("troth: the program reads its standard input; {}\n", !wants_all ? "it starts again as that comes"
                                                                : ::isatty(STDIN_FILENO) != 0
                                                                    ? "end it with Ctrl-D"
                                                                    : "it starts again once that has ended");
  }
  wants_all ? add_standard_input(parcel)
            : add_more_for_main(parcel, restarts_of(earlier.id), first.at("seconds"));
  parcel.letters.clear();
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
}

}  // namespace

std::string id_of_next_start(const std::string& id) {
  const unsigned restarts = restarts_of(id);
  return fmt::format("{}{}{}", id.substr(0, id.rfind(input_mark)), input_mark,
                     restarts == 0 ? "" : std::to_string(restarts + 1));
}

bool is_start_of(const std::string& id, const std::string& first_id) {
  return id == first_id || id.substr(0, id.rfind(input_mark)) == first_id;
}

bool needs_next_start(const Json& job) {
  return job.at("error") == keeper::unsent_input_error || job.at("error") == launch::other_processors_error;
}

bool prepare_next_start(Parcel& parcel, Client& client, const Json& ended,
                        const std::function<void()>& check) {
  if (ended.at("error") == launch::other_processors_error && parcel.resumption) {
    remark("troth: the job starts from its root and emits its files anew, since {}\n",
           launch::other_processors_error);
    parcel.starts_afresh = true;
  } else if (ended.at("error") == keeper::unsent_input_error && parcel.submission.lacks_standard_input) {
    add_more_input(parcel, client, ended, check);
  } else {
    return false;
  }
  parcel.submission.id = id_of_next_start(ended.at("id"));
  parcel.submission.origins["follows"] = ended.at("life");
  return true;
}

}  // namespace troth::cli
