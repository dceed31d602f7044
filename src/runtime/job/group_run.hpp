// A group's own side. Its attempts are like a job's, except that the first task spawns what the trunk
// bundled, and that the result goes into a bundle.
#pragma once

#include "runtime/job/bundle.hpp"
#include "runtime/job/host.hpp"

namespace troth::runtime {

// A bundle of tasks has a list of these, and then the arguments of each. Its numbers are those of its bundle
// of values, and then the tasks' own.
struct BundledTask {
  TaskSpec spec;
  std::uint64_t is_read = 0;  // by the trunk
};

// A result is the size of its values, the values, and this. The first value lists those that the trunk reads.
struct GroupAccount {
  Totals totals;
  std::vector<std::uint64_t> unread_failures;  // among the values, as the ledger knows them
  OpenedLibraries libraries;

  [[nodiscard]] ByteWriter encode() const;
  static GroupAccount decode(ByteReader in);
};

// Of the figures in an account, all but the tasks and their work.
void add_up(Totals& into, const Totals& more);

// `files` are the tasks and the values of each request that the group answers, in turn.
void make_group(Attempt& attempt, std::vector<std::string> files);

// For domain 0 of a group, in place of a ResultWriter.
class GroupEnding {
 public:
  GroupEnding(Dataflow& flow, Host& host) : flow_(flow), host_(host) {}

  // Requires: no task is left. Returns false if it must be called again when the group is next quiet.
  bool write_values(Cell& root);
  [[nodiscard]] bool has_values() const { return out_.has_value(); }
  void finish(Totals totals, const OpenedLibraries& libraries);

 private:
  bool or_fail(const std::function<void()>& step);

  Dataflow& flow_;
  Host& host_;
  Duration path_{};
  Gathering gathering_;
  std::optional<BundleWriter> out_;
  bool is_spoilt_ = false;  // by this machine's disk
  std::vector<std::uint64_t> unread_failures_;
};

}  // namespace troth::runtime
