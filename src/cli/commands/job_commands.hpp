// The commands about jobs, which a session uses too.
#pragma once

#include "cli/options.hpp"
#include "cli/trace/trace.hpp"

namespace troth::cli {

struct JobCommandOptions {
  ClusterAddress where;
  std::string job;
  JobOptions submission;
  bool json = false;
  double timeout = 0;
  fs::path out;
  TraceFilter filter;
  Names jobs;
  bool all = false;
  bool unheard = false;
  bool with_emitted = true;  // files, beside those of the result
  bool follow = false;
  std::string message;  // its name
  fs::path file;
};

void add_submit_options(CLI::App& command, JobCommandOptions& options);
[[nodiscard]] Duration time_to_accept(const JobCommandOptions& options);
[[nodiscard]] Json summary_of(Client& client, const std::string& job);
[[nodiscard]] keeper::Unpacked obtain_result(const JobCommandOptions& options, const fs::path& out);

void run_submit(const JobCommandOptions& options);
void run_wait(const JobCommandOptions& options);
void run_result(const JobCommandOptions& options);
void run_send(const JobCommandOptions& options);
void run_logs(const JobCommandOptions& options);
void run_cancel(const JobCommandOptions& options);
void run_hold(const JobCommandOptions& options);
void run_resume(const JobCommandOptions& options);
void run_why(const JobCommandOptions& options);
void run_trace(const JobCommandOptions& options);
void run_jobs(const JobCommandOptions& options);
void run_delete(const JobCommandOptions& options);

// For the Python package; see session.cpp.
void serve_session();

}  // namespace troth::cli
