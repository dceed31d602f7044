// Another machine, as it gets the copies of one attempt's checkpoint parts.
#pragma once

#include "keeper/node/file_streams.hpp"

namespace troth::keeper {

// One thread at a time may send, which blocks and throws. Any may use the streams, or cancel.
class Partner {
 public:
  Partner(Machine& machine, std::string job, std::string token, std::string address,
          const std::shared_ptr<const CopyPace>& pace);

  [[nodiscard]] const std::string& address() const { return address_; }
  [[nodiscard]] FileStreams& streams() const { return *streams_; }

  // Returns false if it has sent nothing, since `is_too_much` said so of the files that are lacking.
  bool send(const std::vector<SavedPart>& parts,
            const std::function<bool(const FileSizes&)>& is_too_much = {});
  // As CheckpointStore::ask_to_hold().
  FileSizes hold(const SavedPart& piece);
  // Breaks off what is under way, for good.
  void cancel();

 private:
  bool send_once(const std::vector<SavedPart>& parts,
                 const std::function<bool(const FileSizes&)>& is_too_much);
  std::shared_ptr<Connection> connect();

  Machine& machine_;
  const std::string job_;
  const std::string token_;
  const std::string address_;
  const std::shared_ptr<const CopyPace> pace_;
  const std::shared_ptr<FileStreams> streams_;
  std::pair<std::shared_ptr<Connection>, Instant> lingering_;

  std::mutex mutex_;  // for these two
  std::weak_ptr<Connection> current_;
  bool cancelled_ = false;
};

}  // namespace troth::keeper
