#include "keeper/groups/bundle_folder.hpp"

namespace troth::keeper {

BundleFolder::BundleFolder(const Machine& machine, std::string life, Owner owner)
    : machine_(machine),
      life_(std::move(life)),
      owner_(owner),
      folder_(machine.work_dir() / (plain_name(life_) + (owner == Owner::hand ? ".bundles" : ".offered"))) {}

Blob BundleFolder::take(const fs::path& file) const {
  Checksum checksum;
  read_chunks(file, [&](std::string_view chunk) { checksum.add(chunk); });
  fs::create_directories(folder_);
  fs::last_write_time(file, fs::file_time_type::clock::now());
  fs::rename(file, path_of(checksum.blob()));
  return checksum.blob();
}

fs::path BundleFolder::obtain(const Blob& blob, const std::string& address) const {
  if (fs::exists(path_of(blob))) return path_of(blob);
  fs::create_directories(folder_);
  if (fs::space(folder_).available < blob.bytes + launch::spare_disk_bytes)
    throw std::runtime_error("the disk has no room for a bundle");
  std::unique_ptr<Connection> source = machine_.caller.connect(address, usual_timeout);
  const Owner other = owner_ == Owner::hand ? Owner::dispatcher : Owner::hand;
  source->call("fetch_bundle", {{"life", life_}, {"owner", other}, {"blob", blob}});
  source->set_timeout(bulk_timeout);
  Draft draft(folder_);
  source->receive_bytes(blob.bytes, [&](std::string_view chunk) { draft.append(chunk); });
  machine_.caller.keep(address, std::move(source));
  draft.close();
  if (draft.blob().hash != blob.hash) throw std::runtime_error("a bundle was damaged");
  draft.publish_private(path_of(blob));
  return path_of(blob);
}

void BundleFolder::keep_only(const std::set<std::string>& hashes, fs::file_time_type as_of) const {
  for (const fs::path& file : list_folder(folder_)) {
    std::error_code gone;
    if (!hashes.contains(file.filename()) && fs::last_write_time(file, gone) < as_of) discard(file);
  }
}

void BundleFolder::serve(const Machine& machine, Connection& asker, const Json& request) {
  const Blob blob = request.at("blob");
  const fs::path file = BundleFolder(machine, request.at("life"), request.at("owner")).path_of(blob);
  if (fs::file_size(file) != blob.bytes) throw Refusal("a bundle was cut short");
  asker.send(Json::object());
  read_chunks(file, [&](std::string_view chunk) { asker.send_bytes(chunk); });
}

}  // namespace troth::keeper
