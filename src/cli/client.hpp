// A command's way to a cluster. It finds the coordinator through any keeper, and again after a failure.
#pragma once

#include <fmt/format.h>
#include "base/terminal_text.hpp"
#include "control/connection.hpp"
#include "control/loop.hpp"

#include "folder/config.hpp"

namespace troth::cli {

using keeper::Json;
using keeper::Names;
namespace fs = std::filesystem;

// As it is, with any control characters.
void write_remark(std::string_view text);

// Prints on stderr. If nobody can read that any more, the command still has its work to finish.
template <class... Arguments>
void remark(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_remark(as_text(fmt::format(format, std::forward<Arguments>(arguments)...)));
}

// From now on remarks are dropped while stderr has stalled, as it does when the host of srun dies.
void drop_stalled_remarks();

// Gives a file a second name, or makes a copy where that cannot be done.
void link_or_copy(const fs::path& file, const fs::path& target);

// From now on SIGINT and SIGTERM make check_interrupt() throw, so that a command can clean up.
void catch_interrupts();
void check_interrupt();
// Lets a command that was interrupted make its last calls.
void forget_interrupt();

struct Interrupted : std::runtime_error {
  Interrupted() : std::runtime_error("interrupted") {}
};

struct NoAnswer : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Every keeper that was tried refused the connection.
struct NotRunning : NoAnswer {
  using NoAnswer::NoAnswer;
};

// Some keeper listens, or has answered before.
struct NoCoordinator : NoAnswer {
  using NoAnswer::NoAnswer;
};

// A cluster answers, and the folder may or may not be its own.
struct MayBeCopy : NoAnswer {
  using NoAnswer::NoAnswer;
};

// In a cluster's folder, or on its hosts' disks, this has the folders of keepers that were started over ssh.
inline constexpr const char* hosts_folder = "hosts";
// What commands note in the folder through which jobs are submitted.
inline constexpr const char* receipts_folder = "receipts";

// `dir` itself if a keeper has it, and the folders of its stand-in machines.
[[nodiscard]] std::vector<fs::path> keeper_folders(const fs::path& dir);

// From a keeper's settings. "" if the folder does not say.
[[nodiscard]] std::string setting_of(const fs::path& folder, const char* name);

// Throws NoAnswer if one of those folders is in use by a keeper of another host.
void refuse_if_elsewhere(const fs::path& dir);

// Calls `visit` for each machine that is not down, on many threads. Returns what went wrong, by machine.
using Visit = std::function<void(const std::string& name, keeper::Connection&)>;
std::map<std::string, std::string> for_each_machine(const keeper::Tls& tls, const Json& machines,
                                                    const Visit& visit);

// Returns "" once the keeper has gone. `manner` may have "restart", or "retire", to which the keeper may
// answer with why it stays.
std::string stop_keeper(keeper::Connection& keeper, const Json& manner = Json::object());

class Client {
 public:
  // `dir` is a cluster's folder or any of its keepers'. `addresses` are tried before the ones that it names.
  // Without them, a copy of keepers' folders counts as not running, though its addresses reach the originals.
  explicit Client(const fs::path& dir, Names addresses = {});

  // Asks the coordinator. While there is none it keeps trying, for `patience`, and then returns some keeper's
  // answer with "again" saying why. A coordinator that may have been replaced is believed only if no other
  // answers, and its answer has "try_others". Throws NoAnswer if none answers at all.
  Json try_call(const std::string& type, const Json& request, Duration patience);
  // The same, but throws in place of returning "again".
  Json call(const std::string& type, const Json& request, Duration patience = std::chrono::seconds(30));
  // A job outlives a restart of every keeper. So once the cluster has answered at all, or while some keeper
  // may only be paused, this takes silence for "again", with "unheard".
  Json poll(const std::string& type, const Json& request);

  // From now on no request is sent from a folder that cannot be told from a copy.
  void insist_on_original() { insists_ = true; }
  // For a command that will call those `keepers` by itself. Throws as a request then would.
  void require_original(const Names& keepers);

  // For this long, a cluster that has yet to answer is taken to be starting.
  void allow_to_start(Duration time) { may_start_until_ = keeper::now() + time; }

  // The connection that gave the last answer. Throws NetworkError if it has been given up.
  [[nodiscard]] keeper::Connection& connection();
  void try_another();
  [[nodiscard]] bool has_answered() const { return has_answered_; }
  // How many requests may have taken effect although their answer was lost or passed over.
  [[nodiscard]] std::uint64_t doubts() const { return doubts_; }

  std::map<std::string, std::string> for_each_machine(const Json& machines, const Visit& visit) {
    return cli::for_each_machine(tls_, machines, visit);
  }

  [[nodiscard]] const fs::path& dir() const { return dir_; }
  [[nodiscard]] const keeper::Tls& tls() const { return tls_; }

 private:
  struct Round {
    Json again;
    Json doubtful;  // from a coordinator that may have been replaced
    std::string failure;
    bool any_listening = false;
    bool any_stranger = false;
  };

  Client(const security::Credentials& credentials, fs::path dir, Names addresses);

  // Returns whether `troth rekey` has changed those in the folder.
  bool take_new_credentials();
  // Returns whether `troth forget --force` has made a new cluster of the folder's keepers.
  bool follow_split();
  void refresh_addresses();
  void note_coordinator();
  void pass_over_silent_keepers(keeper::Timeout timeout);
  // Returns the keeper's answer if it cannot tell, and has to be asked again or names another.
  [[nodiscard]] std::optional<Json> refuse_if_copy();
  [[nodiscard]] std::optional<Json> ask(std::string address, const std::string& type, const Json& request,
                                        keeper::Timeout timeout, Round& round);

  fs::path dir_;
  std::string credentials_;  // packed; those of `tls_`
  keeper::Tls tls_;
  Names addresses_;
  std::unique_ptr<keeper::Connection> connection_;
  std::string dialled_;  // the address of `connection_`
  bool has_answered_ = false;
  bool may_be_copy_;
  bool is_unproven_ = false;  // neither the launcher's folder nor its keepers have noted which one is theirs
  bool insists_ = false;
  std::uint64_t doubts_ = 0;
  Instant may_start_until_;
  Instant may_lag_until_;  // keepers may have yet to start with the new credentials
};

}  // namespace troth::cli
