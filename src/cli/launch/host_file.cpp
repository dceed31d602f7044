#include "cli/launch/host_file.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <regex>
#include <sstream>

#include "base/text.hpp"
#include "control/failure_domains.hpp"

namespace troth::cli {

namespace {

constexpr std::uintmax_t max_file_bytes = std::uintmax_t{16} << 20;
constexpr std::size_t max_entry_bytes = 500;
constexpr std::size_t max_hosts = 1000;
constexpr std::uint32_t max_slots = 1024;

// UTF-8 with plain line ends, from any of the encodings that editors and shells save in.
std::string plain_text(std::string bytes) {
  const bool little_endian = bytes.starts_with("\xff\xfe");
  if (little_endian || bytes.starts_with("\xfe\xff")) {
    std::u16string wide;
    for (std::size_t at = 0; at + 1 < bytes.size(); at += 2) {
      const auto first = static_cast<unsigned char>(bytes[at]);
      const auto second = static_cast<unsigned char>(bytes[at + 1]);
      wide.push_back(static_cast<char16_t>(little_endian ? first + 256 * second : second + 256 * first));
    }
    bytes = boost::locale::conv::utf_to_utf<char>(wide);
  }
  if (bytes.starts_with("\xef\xbb\xbf")) bytes.erase(0, 3);
  boost::replace_all(bytes, "\r\n", "\n");
  boost::replace_all(bytes, "\r", "\n");
  return bytes;
}

// Open MPI's max_slots is allowed, so that one file serves both.
HostEntry parse_entry(const std::string& text) {
  static const std::regex form(
      R"((?:(\w[\w.-]*)@)?(\w[\w.-]*)(?:\s+slots\s*=\s*(\d{1,9}))?(?:\s+max[_-]slots\s*=\s*\d+)?)");
  static const std::regex labelling(R"(\s+failure[_-]domain\s*=\s*(\S+))");
  std::smatch label;
  const bool is_labelled = text.size() <= max_entry_bytes && std::regex_search(text, label, labelling);
  const std::string rest = is_labelled ? label.prefix().str() + label.suffix().str() : text;
  std::smatch parts;
  if (text.size() > max_entry_bytes || !std::regex_match(rest, parts, form)) {
    throw std::runtime_error(
        fmt::format("expected [USER@]HOST [slots=N] [failure-domain=LABEL], not {:?}", clip(text, 80)));
  }
  HostEntry host{parts[2], parts[1], parts[3].matched ? static_cast<std::uint32_t>(std::stoul(parts[3])) : 0};
  if (parts[3].matched && host.slots == 0) throw std::runtime_error("slots must be at least 1");
  if (is_labelled) host.failure_domain = keeper::checked_failure_domain(label[1]);
  return host;
}

void add(std::vector<HostEntry>& hosts, const HostEntry& host) {
  auto entry = std::ranges::find(hosts, host.name, &HostEntry::name);
  if (entry == hosts.end()) {
    entry = hosts.insert(entry, host);
  } else {
    entry->slots = std::max(entry->slots, 1U) + std::max(host.slots, 1U);
    if (entry->failure_domain != host.failure_domain)
      throw std::runtime_error(host.name + " is listed with two failure domains");
  }
  if (entry->slots > max_slots)
    throw std::runtime_error(fmt::format("a host may have {} slots at most", max_slots));
  if (hosts.size() > max_hosts)
    throw std::runtime_error(fmt::format("there may be {} hosts at most", max_hosts));
}

}  // namespace

std::vector<HostEntry> read_host_file(const std::filesystem::path& file) {
  std::string bytes;
  keeper::read_chunks(file, [&](std::string_view chunk) {
    if (bytes.append(chunk).size() > max_file_bytes)
      throw std::runtime_error(file.string() + " is too large for a list of hosts");
  });
  std::istringstream lines(plain_text(std::move(bytes)));
  std::vector<HostEntry> hosts;
  std::size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++number;
    const std::string text = boost::trim_copy(line.substr(0, line.find('#')));
    try {
      if (!text.empty()) add(hosts, parse_entry(text));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("{}:{}: {}", file.string(), number, error.what()));
    }
  }
  if (hosts.empty()) throw std::runtime_error(file.string() + " lists no hosts");
  return hosts;
}

keeper::Json settings_for(const HostEntry& host, keeper::Json settings) {
  if (!host.failure_domain.empty()) settings["failure_domain"] = host.failure_domain;
  if (host.slots == 0) return settings;
  if (!settings.contains("workers")) {
    settings["workers"] = std::max(1U, host.slots / settings.value("nodes", 1U));
  }
  settings.emplace("nodes", std::max(1U, host.slots / settings["workers"].get<std::uint32_t>()));
  return settings;
}

}  // namespace troth::cli
