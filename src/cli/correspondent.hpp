// Sending a job messages, and reading the files that it emits.
#pragma once

#include "cli/client.hpp"
#include "folder/letter.hpp"

namespace troth::cli {

// One job, whichever has its id later.
struct Addressee {
  std::string id;
  std::string life;
};

// It keeps its connections to the machines that hold the files, and waits through a change of coordinator.
class Correspondent {
 public:
  explicit Correspondent(Client& client) : client_(client) {}

  // Returns once the message is durable. It gives up after `patience` in which nothing could be copied.
  void send(const Addressee& job, const std::string& name, std::string_view bytes, Duration patience);
  // The answer to a request for emitted "letters", as in folder/letter.hpp. While the cluster can decide
  // nothing, it lists none, and has only "again".
  [[nodiscard]] Json look(const Addressee& job, Json request);
  // `begin` is as for read_letter().
  void read(const Addressee& job, keeper::Letter file, const std::function<keeper::Sink()>& begin);

  [[nodiscard]] Client& client() const { return client_; }

 private:
  [[nodiscard]] Json ask(const std::string& type, const Addressee& job, Json request);
  [[nodiscard]] keeper::Caller new_caller() const;

  Client& client_;
  keeper::Caller holders_ = new_caller();
  Instant unheard_since_ = Instant::max();
};

// All of a file or pipe, or for "-" the rest of the standard input. Throws if it could not be the message of
// that name.
[[nodiscard]] std::string read_message(const std::string& name, const fs::path& file);
void require_fit_message(const std::string& name, std::uint64_t bytes);

}  // namespace troth::cli
