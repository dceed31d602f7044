// The slow steps of starting an attempt on one machine. They run off the loop.
#pragma once

#include "keeper/machine.hpp"
#include "keeper/node/output_capture.hpp"

namespace troth::keeper {

struct Prepared {
  fs::path folder;  // scratch space for the attempt
  fs::path program;
  std::map<std::string, std::string> inputs;
  std::map<std::string, launch::InputChecksums> input_checksums;
  // The standard input of a job that was sent without its own. All domains share its position.
  Descriptor stand_in_input;
  std::vector<Listener> listeners;  // one for each domain
  std::vector<SavedPart> parts;     // of the checkpoint to restore, held here
  std::vector<SavedPart> salvaged;  // newer versions of some of them
  std::shared_ptr<OutputCapture> output;
  std::uint64_t trace_bytes = 0;  // for each domain
  Verdict verdict;

  [[nodiscard]] bool unsent_input_was_read() const { return ::lseek(stand_in_input.get(), 0, SEEK_CUR) > 0; }
};

// Fetches the program and inputs, from `relay` if it can, and takes stock of the checkpoint.
[[nodiscard]] Prepared prepare(Machine& machine, const Order& order, bool working, const std::string& relay,
                               const Names& sources);

// Reads the program again, and perhaps the inputs. Gives Trouble::damaged if one is not what was submitted.
[[nodiscard]] Verdict audit_files(Machine& machine, const Submission& submission, bool inputs_too);

// One of this machine's domains.
struct DomainSlot {
  std::uint32_t domain = 0;
  std::uint32_t first_node = 0;
  std::uint32_t nodes = 1;
};

[[nodiscard]] std::vector<DomainSlot> slots_in(const Layout& layout, const Machine& machine);

class Launcher {
 public:
  Launcher(Machine& machine, const Order& order, const Layout& layout, std::shared_ptr<Prepared> prepared);

  // Starts the machine's domain number `local`, which any thread may do once. Throws std::system_error.
  [[nodiscard]] Started start(std::size_t local, const DomainSlot& slot);

 private:
  Machine& machine_;
  Submission submission_;
  std::uint32_t attempt_;
  std::shared_ptr<Prepared> prepared_;
  std::string common_;  // the Launch without its domain, written out once for up to 2,000 of them
};

}  // namespace troth::keeper
