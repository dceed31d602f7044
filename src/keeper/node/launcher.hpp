// The slow steps of starting an attempt on one machine. They run off the loop.
#pragma once

#include "keeper/node/input_server.hpp"
#include "keeper/node/job_input.hpp"
#include "keeper/node/output_capture.hpp"
#include "keeper/node/sealed_program.hpp"

namespace troth::keeper {

struct Prepared {
  fs::path folder;  // scratch space for the attempt
  fs::path program;
  std::optional<SealedProgram> sealed;             // what that leads to, in a driver's job
  std::map<std::string, std::string> environment;  // as it was recorded
  std::map<std::string, std::string> inputs;
  std::map<std::string, launch::InputChecksums> input_checksums;
  std::map<std::string, Fingerprint> obtained;  // by hash: the very files that the nodes are given
  std::map<std::string, launch::PlacedInput> placed_inputs;
  std::shared_ptr<InputServer> input_server;  // if there are any
  JobInput input;
  std::vector<Listener> listeners;             // one for each domain
  std::vector<SavedPart> parts;                // of the cuts that may be restored, held here
  std::vector<SavedPart> salvaged;             // newer versions of some of them
  std::map<Checkpoint, std::string> withheld;  // why a part of each is left out, or ""
  Names senders;                               // as in the Share
  std::shared_ptr<OutputCapture> output;
  std::uint64_t trace_bytes = 0;  // for each domain
  Names segments;                 // the hashes of those that it has put in the cache
  Verdict verdict;
};

// The keepers that have an attempt's files, by their addresses.
struct Suppliers {
  std::string relay;  // the first choice, or ""
  Names holders;
  Whereabouts whereabouts;
  std::function<void(const Verdict&)> complain;  // for any thread, if they fail while the nodes read
};

// The two steps of preparing. A failure of either is in the verdict.
// The first makes the job's logs and checkpoints this attempt's, so it must come in the order of attempts.
[[nodiscard]] Prepared take_stock(Machine& machine, const Order& order, bool working);
// The second fetches the program and inputs. It may outlast the attempt, and so it
// touches only the cache and the attempt's own folder.
void fetch_files(Machine& machine, const Submission& submission, const Suppliers& suppliers,
                 const std::atomic<bool>& over, Prepared& prepared);

enum class Occasion { checkpoint, result, failure };

// Reads the program again, and perhaps the inputs. Gives Trouble::damaged unless they are surely what was
// submitted, and Trouble::failed if the standard input was misused.
[[nodiscard]] Verdict audit_files(Machine& machine, const Submission& submission, const Prepared& prepared,
                                  Occasion occasion);

// About how much CPU a cut with no bytes takes from a keeper.
[[nodiscard]] double bookkeeping_seconds(const Submission& submission, const Prepared& prepared);

// Moves the segments that the nodes have written into the cache. Gives Trouble::unfit if that fails.
[[nodiscard]] Verdict take_segments(Machine& machine, Prepared& prepared);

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
