#include "cli/holders.hpp"

#include "folder/blob_store.hpp"

namespace troth::cli {

namespace {

constexpr std::size_t segments_at_once = 4;

}  // namespace

Holders::Holders(Client& client)
    : machines_(client.call("status", {{"jobs", false}}).at("machines")), tls_(client.tls()) {}

bool Holders::read_from(const Names& machines, const std::function<bool(keeper::Connection&)>& read) const {
  for (const std::string& name : machines) {
    for (const Json& machine : machines_) {
      if (machine.at("name") != name || machine.at("state") == "down") continue;
      try {
        keeper::Connection holder(tls_, machine.at("address").get<std::string>());
        if (read(holder)) return true;
      } catch (const keeper::NetworkError&) {
        continue;
      } catch (const keeper::Refusal&) {
        continue;
      }
    }
  }
  return false;
}

std::optional<keeper::Unpacked> Holders::fetch_result(const Json& summary,
                                                      const std::optional<fs::path>& folder) const {
  std::unique_ptr<keeper::ResultReader> reader;
  const auto read_head = [&](keeper::Connection& holder) {
    reader = std::make_unique<keeper::ResultReader>(folder);
    return download(holder, summary.at("result_blob"),
                    [&](std::string_view bytes) { reader->append(bytes); });
  };
  if (!read_from(keeper::machines_of(summary.at("result_copies")), read_head)) return std::nullopt;
  std::map<std::string, Names> holders;
  for (const Json& segment : summary.value("result_segments", Json::array()))
    holders[segment.at("hash")] = segment.at("machines");
  const auto fill = [&](const keeper::Filling& filling) {
    const auto found = holders.find(filling.segment.hash);
    const auto read = [&](keeper::Connection& holder) {
      return download(holder, filling.segment, filling.sink());
    };
    if (found == holders.end() || !read_from(found->second, read)) throw keeper::NoCopy(filling.segment.hash);
  };
  try {
    return reader->publish([&](const auto& fillings) { for_each_filling(fillings, segments_at_once, fill); });
  } catch (const keeper::NoCopy&) {
    return std::nullopt;
  }
}

}  // namespace troth::cli
