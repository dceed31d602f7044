#include "cli/launch/job_folder.hpp"

#include <fstream>

#include "cli/commands/logs.hpp"
#include "cli/delivered_files.hpp"
#include "cli/emitted_files.hpp"
#include "cli/launch/next_start.hpp"
#include "cli/paths.hpp"
#include "cli/submission.hpp"
#include "control/guarded_folder.hpp"

namespace troth::cli {

namespace {

constexpr std::chrono::milliseconds follow_interval{200};
constexpr const char* report_file = "report.json";
constexpr const char* files_folder = "files";
constexpr std::size_t longest_line = std::size_t{1} << 20;

}  // namespace

void require_writable(const fs::path& folder) {
  keeper::refuse_foreign_links(folder);
  try {
    make_durable_folder(folder);
    keeper::Draft(folder).append("probe");
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("cannot write to {} ({}); name another folder with --out",
                                         fs::absolute(folder).string(), error.code().message()));
  }
}

fs::path make_job_folder(const fs::path& parent, const std::string& name) {
  require_writable(parent);
  fs::path folder = parent / name;
  for (int number = 2; !fs::create_directory(folder); ++number)
    folder = parent / fmt::format("{}-{}", name, number);
  return full_path(folder);
}

EmittedFiles files_of_run(Client& client, const std::string& job, const fs::path& job_folder,
                          const fs::path& out) {
  const fs::path visible = out.empty() ? "." : out;
  if (job_folder.empty()) return {client, {job, ""}, visible};
  return {client, {job, ""}, job_folder / files_folder, visible};
}

void keep_outcome(const fs::path& folder, Client& client, const Json& job, const fs::path& out,
                  EmittedFiles& emitted, const std::function<void()>& on_fetched) {
  const auto keep = [&](const char* name, const std::string& text) {
    keeper::Draft draft(folder);
    draft.append(text);
    put_in_place(draft, folder / name);
  };
  if (job.at("state") == "done") {
    const std::string text = job.at("result");
    keep("result.txt", text.ends_with('\n') ? text : text + '\n');
  }
  keep("undelivered.json", keeper::to_text(job) + "\n");
  std::exception_ptr failure;
  if (job.value("result_files", 0) > 0) {
    keeper::Unpacked result = fetch_result(client, job.at("id"), folder / files_folder, job);
    emitted.deliver_rest(result);
    on_fetched();
    for (const fs::path& file : result.files) {
      try {
        offer_file(file, out, result);
      } catch (const std::system_error&) {
        // A script would take an earlier job's file for this one's.
        if (fs::is_regular_file(out / file.filename())) throw;
        failure = std::current_exception();
      }
    }
    require_none_spared(result);  // with a report, a script would take the input for the result
  } else {
    on_fetched();
  }
  if (!emitted.problem().empty()) return;
  fs::rename(folder / "undelivered.json", folder / report_file);
  sync_name(folder / report_file);
  if (failure) std::rethrow_exception(failure);
}

bool has_report(const fs::path& folder) { return fs::exists(folder / report_file); }

OutputFollower::OutputFollower(fs::path cluster, std::string job, fs::path job_folder)
    : cluster_(std::move(cluster)),
      job_(std::move(job)),
      job_folder_(std::move(job_folder)),
      repeater_(std::in_place, follow_interval, [this] { look(false); }) {}

OutputFollower::~OutputFollower() {
  repeater_.reset();
  look(true);
}

void OutputFollower::look(bool last) {
  for (const fs::path& machine : keeper_folders(cluster_)) {
    for (const fs::path& logs : keeper::list_folder(machine / "logs")) {
      if (!is_start_of(logs.filename(), job_)) continue;
      for (const fs::path& file : keeper::list_folder(logs)) {
        if (file.extension() == ".log") copy_news(file, machine.filename(), last);
      }
    }
  }
}

void OutputFollower::copy_news(const fs::path& file, const std::string& machine, bool last) {
  // A log may be renamed for more nodes, which changes only its last number.
  Log& log = logs_[file.native().substr(0, file.native().rfind('-'))];
  std::ifstream stream(file, std::ios::binary | std::ios::ate);
  const std::streamoff size = stream.tellg();
  if (size < 0) return;
  if (size < log.read) log.read = 0;  // it was cut
  std::string news(static_cast<std::size_t>(size - log.read), '\0');
  stream.seekg(log.read).read(news.data(), std::ssize(news));
  log.unfinished.append(news, 0, static_cast<std::size_t>(stream.gcount()));
  log.read += stream.gcount();

  const bool all = last || log.unfinished.size() > longest_line;
  const std::size_t whole = all ? log.unfinished.size() : log.unfinished.rfind('\n') + 1;  // npos + 1 is 0
  if (whole == 0) return;
  const std::string lines = mark_lines(writer_of(machine, file.stem()), log.unfinished.substr(0, whole));
  log.unfinished.erase(0, whole);
  write_remark(lines);  // as the program has printed them
  try {
    const keeper::GuardedFolder job(job_folder_);
    fs::create_directory(job.path() / "output");
    if (const std::optional<keeper::GuardedFolder> output = job.own_folder("output")) {
      const fs::path copy = output->path() / (machine + ".log");
      write_all(keeper::Descriptor(copy, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_NONBLOCK).get(),
                lines, copy);
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): a log must not stop the job
  }
}

}  // namespace troth::cli
