// Handing a job to a cluster, waiting for it, and fetching its result.
#pragma once

#include "cli/correspondent.hpp"
#include "folder/result_file.hpp"

namespace troth::cli {

class EmittedFiles;

struct NamedInput {
  std::string name;  // as the program reads it
  std::string path;
  bool is_temporary = false;  // or else it is listed by its path too, so that no result replaces it
};

struct JobOptions {
  Names command;
  Names inputs;
  Names shared_inputs;
  fs::path out;  // for the machines to write to
  std::vector<NamedInput> named_inputs;
  Names environment;  // NAME=VALUE or NAME
  Names keeper_variables;
  bool has_callers_environment = false;
  bool is_driven = false;  // its arguments are its driver's too, and so are the files that they name
  std::string id;
  std::string resume;      // the name of its lasting checkpoints
  bool continues = false;  // from the work that any earlier command has left under that name
  std::uint32_t machines = 0;
  std::uint32_t least_machines = 0;
  std::int32_t priority = 0;
  bool no_checkpoints = false;
  bool trace = false;
  bool reads_standard_input = false;
  bool whole_result = false;
};

// Letters of one kind that are posted together.
struct LetterBatch {
  bool is_emitted = false;
  std::vector<Outgoing> letters;
};

struct Parcel {
  keeper::Submission submission;
  std::map<std::string, fs::path> files;               // by hash
  std::vector<std::shared_ptr<keeper::Draft>> copies;  // of what cannot be read twice
  std::shared_ptr<keeper::Draft> standard_input;       // as far as it has been read
  std::optional<keeper::Resumption> resumption;
  std::vector<LetterBatch> letters;  // of the jobs that it goes on from
  bool starts_afresh = false;        // with nothing of those but their messages
  bool continues = false;            // as in JobOptions
};

// Finds and checksums the program and inputs. Needs no cluster.
[[nodiscard]] Parcel wrap(const JobOptions& options);

// Returns once the job is durable. `check` is called every few seconds, and may throw.
void submit(Client& client, Parcel parcel, Duration patience, const std::function<void()>& check = {});

// For when the coordinator has no room for what `put` sends. Returns the machine that took it, or null if one
// that may have room does not answer. Throws the `refusal` if none has.
[[nodiscard]] Json upload_elsewhere(Client& client, const std::function<void(keeper::Connection&)>& put,
                                    const std::string& refusal);

// Returns the job's summary once it has ended, with the whole text of its result. Progress goes to stderr.
// `check` is called every few seconds, and may throw. `emitted` gets each file as it comes.
[[nodiscard]] Json await_job(Client& client, const std::string& job, std::optional<Duration> patience,
                             const std::function<void()>& check = {}, EmittedFiles* emitted = nullptr);

// Of the job that has the id now, or only of the one whose `summary` is given.
keeper::Unpacked fetch_result(Client& client, const std::string& job, const std::optional<fs::path>& folder,
                              Json summary = Json::object());

// What Client::try_call() gives for "status", with every page of the jobs. `with_results` fetches the texts
// that the catalog does not have, as far as that is cheap.
[[nodiscard]] Json status_with_jobs(Client& client, Duration patience, bool with_results);

}  // namespace troth::cli
