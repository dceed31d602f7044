#include "keeper/groups/bundle_folder.hpp"

#include <fcntl.h>
#include <sys/file.h>

namespace troth::keeper {

BundleFolder::BundleFolder(const Machine& machine, std::string life, Owner owner)
    : machine_(machine),
      life_(std::move(life)),
      owner_(owner),
      folder_(machine.work_dir() / (plain_name(life_) + (owner == Owner::hand ? ".bundles" : ".offered"))) {}

Blob BundleFolder::take(const fs::path& file) const {
  Blob blob = identify(file);
  create();
  fs::last_write_time(file, fs::file_time_type::clock::now());
  fs::rename(file, path_of(blob));
  return blob;
}

fs::path BundleFolder::obtain(const Blob& blob, const std::string& address, const std::string& relay) const {
  create();
  const Owner other = owner_ == Owner::hand ? Owner::dispatcher : Owner::hand;
  try {
    if (!relay.empty()) download(blob, relay, {{"owner", other}, {"origin", address}});
  } catch (const std::runtime_error& error) {
    log_line(std::string("a bundle did not come through its foreman: ") + error.what());
  }
  download(blob, address, {{"owner", other}});
  return path_of(blob);
}

void BundleFolder::download(const Blob& blob, const std::string& address, Json request) const {
  if (fs::exists(path_of(blob))) return;
  // One at a time from each source, so that a crowd shares one connection, and one copy of what all want.
  const Descriptor turn(folder_ / (std::to_string(std::hash<std::string>()(address)) + ".turn"),
                        O_RDWR | O_CREAT);
  ::flock(turn.get(), LOCK_EX);
  if (fs::exists(path_of(blob))) return;
  if (fs::space(folder_).available < blob.bytes + launch::spare_disk_bytes)
    throw std::runtime_error("the disk has no room for a bundle");
  std::unique_ptr<Connection> source = machine_.caller.connect(address, usual_timeout);
  request.update({{"life", life_}, {"blob", blob}});
  source->call("fetch_bundle", request);
  source->set_timeout(bulk_timeout);
  Draft draft(folder_);
  source->receive_bytes(blob.bytes, [&](std::string_view chunk) { draft.append(chunk); });
  machine_.caller.keep(address, std::move(source));
  draft.close();
  if (draft.blob().hash != blob.hash) throw std::runtime_error("a bundle was damaged");
  draft.publish_private(path_of(blob));
}

void BundleFolder::keep_only(const std::set<std::string>& hashes, fs::file_time_type as_of) const {
  for (const fs::path& file : list_folder(folder_)) {
    std::error_code gone;
    if (!hashes.contains(file.filename()) && fs::last_write_time(file, gone) < as_of) discard(file);
  }
}

void BundleFolder::serve(const Machine& machine, Connection& asker, const Json& request) {
  const Blob blob = request.at("blob");
  const std::string origin = request.value("origin", "");
  const Owner owner = request.at("owner");
  const BundleFolder folder(machine, request.at("life"), origin.empty() ? owner : Owner::hand);
  if (!origin.empty()) {
    (void)asker.keep_alive([&] {
      folder.download(blob, origin, {{"owner", owner}});
      return Json();
    });
  }
  const fs::path file = folder.path_of(blob);
  if (fs::file_size(file) != blob.bytes) throw Refusal("a bundle was cut short");
  asker.send(Json::object());
  read_chunks(file, [&](std::string_view chunk) { asker.send_bytes(chunk); });
}

}  // namespace troth::keeper
