#include "keeper/node/input_origins.hpp"

#include <fmt/format.h>

#include "keeper/machine/ask_coordinator.hpp"

namespace troth::keeper {

std::string SharedFile::read(std::span<const launch::Extent> extents) {
  try {
    // The first reading may have been spoilt on its way.
    for (int tries = 0; tries < 2 && fs::file_size(path_) == bytes_; ++tries, evict(path_)) {
      if (std::optional<std::string> bytes = read_extents(path_, extents)) return std::move(*bytes);
    }
  } catch (const std::system_error& error) {
    // Other machines may see it, or its file system may come back.
    throw InputTrouble(Trouble::no_start, fmt::format("the shared input {} cannot be read: {}",
                                                      path_.string(), error.code().message()));
  }
  throw InputTrouble(
      Trouble::failed,
      fmt::format("the shared input {} has changed since the job was submitted", path_.string()));
}

HeldBlob::HeldBlob(Machine& machine, std::string job, Blob blob, Names addresses)
    : machine_(machine),
      job_(std::move(job)),
      blob_(std::move(blob)),
      addresses_(std::move(addresses)),
      preferred_(std::hash<std::string>()(machine.self.name + blob_.hash)) {}

void HeldBlob::ask_holders(const std::function<void(Connection&)>& ask) {
  std::unique_lock lock(mutex_);
  const Names known = addresses_;
  lock.unlock();
  std::string problem = ask_each(known, ask);
  if (problem.empty()) return;
  if (const Json answer = ask_coordinator(machine_, "locate", {{"job", job_}, {"hash", blob_.hash}});
      !answer.is_null()) {
    const Names present = answer.at("addresses");
    lock.lock();
    addresses_ = present;
    lock.unlock();
    if (present != known) problem = ask_each(present, ask);
  }
  if (!problem.empty())
    throw InputTrouble(Trouble::no_input, "a part of an input could not be read: " + problem);
}

// Each gets a second try, since an idle connection may have been closed, and damage on the way breaks one.
std::string HeldBlob::ask_each(Names addresses, const std::function<void(Connection&)>& ask) {
  std::erase(addresses, machine_.self.address);
  std::erase(addresses, "");
  std::string problem = "no machine has a sound copy";
  for (std::size_t first = preferred_ % std::max<std::size_t>(addresses.size(), 1), turn = first;
       turn < first + 2 * addresses.size(); ++turn) {
    const std::string& address = addresses[turn % addresses.size()];
    try {
      std::unique_ptr<Connection> holder = machine_.caller.connect(address, usual_timeout);
      ask(*holder);
      preferred_ = turn;
      machine_.caller.keep(address, std::move(holder));
      return "";
    } catch (const std::runtime_error& error) {
      problem = error.what();
    }
  }
  return problem;
}

std::string HeldBlob::read(std::span<const launch::Extent> extents) {
  std::optional<std::string> bytes = machine_.blobs.read_extents(job_, blob_, extents);
  if (bytes) return std::move(*bytes);
  std::string fetched;
  ask_holders([&](Connection& holder) {
    fetched = holder.receive_attachment(
        holder.call("extents", {{"job", job_}, {"blob", blob_}}, table_of(extents)));
  });
  return fetched;
}

void HeldBlob::serve(Machine& machine, Connection& asker, const Json& request) {
  const auto extents = rows_of<launch::Extent>(asker.receive_attachment(request));
  std::optional<std::string> bytes;
  asker.send(asker.keep_alive([&]() -> Json {
    bytes = machine.blobs.read_extents(request.at("job"), request.at("blob"), extents);
    if (!bytes) throw Refusal(machine.self.name + " has no sound copy");
    return {{"attached", bytes->size()}};
  }));
  if (bytes) asker.send_bytes(*bytes);
}

launch::InputChecksums HeldBlob::checksums() {
  launch::InputChecksums checksums;
  try {
    checksums = machine_.blobs.checksums_of(blob_);
  } catch (const std::runtime_error&) {
    ask_holders([&](Connection& holder) { checksums = holder.call("checksums", {{"blob", blob_}}); });
  }
  return checksums;
}

}  // namespace troth::keeper
