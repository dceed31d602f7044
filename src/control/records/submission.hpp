// What a client hands over to have a job run, or resumed.
#pragma once

#include <compare>
#include <map>
#include <set>

#include "control/records/basics.hpp"
#include "launch/library_copies.hpp"

namespace troth::keeper {

// A file of another job's result.
struct Source {
  std::string job;  // ID or ID@LIFE
  std::string file;
};
TROTH_JSON(Source, job, file)

struct Submission {
  std::string id;  // chosen by the client, so that a retry is the same job
  Names command;   // the program's name, then its arguments
  Blob program;
  std::map<std::string, Blob> inputs;
  std::map<std::string, std::string> environment;
  std::uint32_t machines = 0;  // 0 takes all
  bool checkpoints = true;
  bool trace = false;
  bool lacks_standard_input = false;  // the submitter had one, such as a terminal, that it did not send
  Json origins =
      Json::object();  // of its files; see store/job_inputs.hpp. No part of what makes two jobs the same
  std::int32_t priority = 0;
  std::uint32_t least_machines =
      0;                      // with 0 it first waits for all that it takes, and later makes do with any
  bool whole_result = false;  // so that one folder can give it once the cluster has gone
  std::map<std::string, Source> sources;  // further inputs, by name
  std::set<std::string> shared_inputs;    // those of `inputs` whose blob has only their InputChecksums
  std::string out;                        // where machines are to write the result's files, or ""
  bool driven = false;                    // a troth::driver gives it its tasks
  double hold_after_seconds = 60;         // of that driver's silence
};
TROTH_JSON(Submission, id, command, program, inputs, environment, machines, checkpoints, trace,
           lacks_standard_input, origins, priority, least_machines, whole_result, sources, shared_inputs, out,
           driven, hold_after_seconds)

inline constexpr const char* unsent_input_error =
    "the program read its standard input, which was not sent with the job; redirect it from a file, or give "
    "--stdin";

struct Checkpoint {
  std::uint32_t attempt = 0;  // 0 means that there is none
  std::int64_t epoch = 0;
  std::uint32_t parts = 0;
  std::string token;  // of that attempt
  auto operator<=>(const Checkpoint&) const = default;
};
TROTH_JSON(Checkpoint, attempt, epoch, parts, token)

// A committed checkpoint, as another cluster needs it in order to go on with the job.
struct Resumption {
  Checkpoint checkpoint;
  std::string identity;                        // of the nodes that made it
  launch::LibraryCopies emitters_libraries{};  // as in a JobRecord
};
TROTH_JSON(Resumption, checkpoint, identity, emitters_libraries)

}  // namespace troth::keeper
