// Stands in for the keeper of a direct run. Emitted files go to the result's folder, and messages are the
// files of the folder that TROTH_MESSAGES names.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>

#include "runtime/node/background_work.hpp"
#include "runtime/task/letters.hpp"

namespace troth::runtime {

class DirectMail {
 public:
  // Says that a request is ready, or else that its message is unsent.
  using Reply = std::function<void(std::uint32_t serial, bool is_ready)>;

  DirectMail(Domain& domain, std::filesystem::path out, std::filesystem::path messages, Reply reply)
      : domain_(domain), out_(std::move(out)), messages_(std::move(messages)), reply_(std::move(reply)) {}
  ~DirectMail() { close(); }
  DirectMail(const DirectMail&) = delete;
  DirectMail& operator=(const DirectMail&) = delete;

  // Any thread may call these.
  void post(const std::vector<launch::MailRequest>& requests);
  [[nodiscard]] bool has_emitted(const std::string& name);
  // Lets the file that is being written end, and removes the other envelopes.
  void abandon();
  // No reply follows.
  void close();

 private:
  void serve();
  // Returns false if the message is not there yet.
  bool carry_out(const launch::MailRequest& request);
  void write_file(const std::string& name, Bytes bytes);
  // Whether emitted files go among the messages.
  [[nodiscard]] bool has_one_folder() const;
  // Returns whether it is the first of its name. Throws if that had other bytes.
  bool remember(const launch::MailRequest& request, Bytes bytes);

  Domain& domain_;
  const std::filesystem::path out_;
  const std::filesystem::path messages_;
  const Reply reply_;

  std::mutex working_;  // guards the next two, and is held while a request is carried out
  std::map<std::pair<bool, std::string>, std::uint64_t> checksums_;
  bool is_abandoned_ = false;

  std::mutex mutex_;  // guards the rest
  std::condition_variable posted_;
  std::vector<launch::MailRequest> requests_;
  bool has_started_ = false;
  bool is_closed_ = false;
  BackgroundWork server_;
};

}  // namespace troth::runtime
