// Sending a job messages, and reading the files that it emits.
#pragma once

#include "cli/client.hpp"
#include "folder/letter.hpp"

namespace troth::cli {

// A copy that has just been lost is soon made again, and a machine that restarts is soon back.
inline constexpr Duration usual_holder_patience = std::chrono::seconds(60);

// One job, whichever has its id later.
struct Addressee {
  std::string id;
  std::string life;
  std::string follows{};  // if given, it takes letters only as the second start of the job with that life
  bool inherits = false;  // the letters are an earlier job's, which it takes before any others
  Json moment =
      nullptr;  // if not null, requests about it throw once the catalog has gone back to before this
};

// A letter on its way to a job. `read` gives its bytes, the same at every call.
struct Outgoing {
  std::string name;
  std::function<void(const keeper::Sink&)> read;
};

// It keeps its connections to the machines that hold the files, and waits through a change of coordinator.
class Correspondent {
 public:
  // `check` is called before each request, and may throw.
  explicit Correspondent(Client& client, std::function<void()> check = {})
      : client_(client), check_(std::move(check)) {}

  // Returns once the message is durable, with the catalog's moment. It gives up after `patience` in which
  // nothing could be copied.
  Json send(const Addressee& job, const std::string& name, std::string_view bytes, Duration patience);
  // The same for several of either kind. Files are taken only under the job's `identity`.
  Json post(const Addressee& job, bool is_emitted, std::span<const Outgoing> letters, Duration patience,
            const std::string& identity = "");
  // The answer to a request for "letters", as in folder/letter.hpp, which are emitted unless it says. While
  // the cluster can decide nothing, it lists none, and has only "again".
  [[nodiscard]] Json look(const Addressee& job, Json request);
  // `begin` is as for read_letter(). It waits a minute for a holder, but not again once it has waited in
  // vain.
  void read(const Addressee& job, keeper::Letter file, const std::function<keeper::Sink()>& begin,
            bool is_emitted = true);
  // From now on read() waits so long, and `check` replaces the earlier one.
  void await_holders(Duration patience, std::function<void()> check) {
    holder_patience_ = patience;
    check_ = std::move(check);
  }

  [[nodiscard]] Client& client() const { return client_; }

 private:
  [[nodiscard]] Json ask(const std::string& type, const Addressee& job, Json request);
  // Returns the machine that took what `put` sends: the `coordinator`, or if that has no room, another.
  std::string put_somewhere(const std::string& coordinator,
                            const std::function<void(keeper::Connection&)>& put);
  [[nodiscard]] keeper::Caller new_caller() const;

  Client& client_;
  keeper::Caller holders_ = new_caller();
  Instant unheard_since_ = Instant::max();
  Duration holder_patience_ = usual_holder_patience;
  std::function<void()> check_;
};

// All of a file or pipe, or for "-" the rest of the standard input. Throws if it could not be the message of
// that name.
[[nodiscard]] std::string read_message(const std::string& name, const fs::path& file);
void require_fit_message(const std::string& name, std::uint64_t bytes);

}  // namespace troth::cli
