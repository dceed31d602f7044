#include "cli/receipts.hpp"

#include <fmt/ranges.h>

namespace troth::cli {

namespace {

fs::path receipt_file(const fs::path& dir, const std::string& id) {
  return dir / receipts_folder / keeper::plain_name(id + ".life");
}

}  // namespace

void keep_receipt(const fs::path& dir, const std::string& id, const std::string& life) {
  try {
    fs::create_directory(dir / receipts_folder, dir);
    keeper::replace_file(receipt_file(dir, id), life + "\n");
  } catch (const std::system_error& error) {
    keeper::discard(receipt_file(dir, id));
    remark("troth: no receipt is kept for job {}: {}\n", id, error.what());
  }
}

std::string read_receipt(const fs::path& dir, const std::string& id) {
  const std::string text = keeper::read_text(receipt_file(dir, id)).value_or("");
  // A power loss may have cut it short.
  return text.ends_with('\n') ? text.substr(0, text.size() - 1) : "";
}

std::map<std::string, std::string> all_receipts(const fs::path& dir) {
  std::map<std::string, std::string> lives;
  for (const fs::path& file : keeper::list_folder(dir / receipts_folder)) {
    if (std::string life = file.extension() == ".life" ? read_receipt(dir, file.stem()) : ""; !life.empty())
      lives[file.stem()] = std::move(life);
  }
  return lives;
}

void drop_receipt(const fs::path& dir, const std::string& id, const std::string& life) {
  if (read_receipt(dir, id) == life) keeper::discard(receipt_file(dir, id));
}

Json first_inquiry(const Client& client, const std::string& job) {
  return {{"job", job}, {"current", true}, {"receipt", read_receipt(client.dir(), job)}};
}

Json glance_at(const Client& client, const std::string& job) {
  return {{"job", job}, {"at_once", true}, {"receipt", read_receipt(client.dir(), job)}};
}

Json naming(const Client& client, const Names& jobs) {
  Json receipts = Json::object();
  for (const std::string& job : jobs) receipts[job] = read_receipt(client.dir(), job);
  return {{"jobs", jobs}, {"receipts", receipts}};
}

void remark_on_namesakes(const Json& answer) {
  if (!answer.contains("namesakes")) return;
  remark("troth: this is {}@{}, the last that was submitted through this folder; set aside: {}\n",
         answer.at("id").get<std::string>(), answer.at("life").get<std::string>(),
         fmt::join(answer["namesakes"].get<Names>(), ", "));
}

}  // namespace troth::cli
