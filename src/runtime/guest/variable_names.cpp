#include "runtime/guest/variable_names.hpp"

#include <fmt/format.h>
#include <fnmatch.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/environment.hpp"

namespace troth::runtime {
namespace {

bool fits(const char* name, std::initializer_list<const char*> patterns) {
  return std::ranges::any_of(patterns,
                             [&](const char* each) { return fnmatch(each, name, FNM_EXTMATCH) == 0; });
}

// It says where a process is, and not how it should compute.
bool is_about_the_machine(const char* name) {
  // A library may cut its sums by the number of cores.
  if (fits(name, {"SLURM_*CPUS_*"})) return false;
  return fits(
      name, {"@(HOST|HOSTNAME|USER|USERNAME|LOGNAME|HOME|PWD|OLDPWD|TERM|DISPLAY|TZ|TMP|TEMP|TMPDIR|PATH)",
             "@(LANG|LANGUAGE)", "LC_@(ALL|COLLATE|CTYPE|MESSAGES|MONETARY|NUMERIC|TIME)",
             "SSH_@(AUTH_SOCK|CLIENT|CONNECTION|TTY)", "XDG_*", "*_VISIBLE_DEVICES", "SLURM?(D)_*", "PMIX_*",
             "PMI_@(FD|ID|JOBID|PORT|RANK|SIZE)", "OMPI_@(COMM_WORLD_*|UNIVERSE_SIZE|MCA_ess*|MCA_orte_*)",
             "PBS_@(ENVIRONMENT|JOB*|MOMPORT|NODE*|O_*|QUEUE|TASKNUM|VNODENUM)", "LSB_@(*HOST*|JOB*|QUEUE)"});
}

// It belongs to a login, a terminal or a service.
bool is_about_the_session(const char* name) {
  return fits(name,
              {"@(_|SHELL|SHLVL|MAIL|EDITOR|VISUAL|PAGER|STY|TMUX|TMUX_PANE|WINDOWID|XAUTHORITY|KRB5CCNAME)",
               "@(COLORTERM|NO_COLOR|FORCE_COLOR|CLICOLOR?(_FORCE)|LS_COLORS|COLUMNS|LINES|TERM_PROGRAM*)",
               "@(INVOCATION_ID|JOURNAL_STREAM|SYSTEMD_EXEC_PID|NOTIFY_SOCKET|MOTD_SHOWN|GPG_TTY)",
               "@(DBUS|SUDO|VSCODE)_*"});
}

// As the keeper gave it. What the program has set or unset since follows from that.
constinit std::map<std::string, std::string>* given_environment = nullptr;  // never destroyed

[[gnu::constructor(101)]] void copy_environment() {
  given_environment = new std::map<std::string, std::string>;
  for (char** each = environ; each != nullptr && *each != nullptr; ++each) {
    const std::string_view entry = *each;
    given_environment->emplace(entry.substr(0, entry.find('=')), entry.substr(entry.find('=') + 1));
  }
}

const char* given_value(const char* name) {
  const auto found = given_environment->find(name);
  return found != given_environment->end() ? found->second.c_str() : nullptr;
}

}  // namespace

bool may_differ(const char* name) {
  const char* const listed = variable("TROTH_MAY_DIFFER");
  if (listed != nullptr && fmt::format(",{},", listed).find(fmt::format(",{},", name)) != std::string::npos)
    return true;
  // Those of Troth and of what it links change no bits.
  return is_about_the_machine(name) || is_about_the_session(name) ||
         fits(name, {"@(TROTH|OPENSSL|GLIBCXX)_*"});
}

std::string setting_of(const char* name) {
  const char* const set = given_value(name);
  const std::string_view value = set != nullptr ? set : "";
  const bool is_place = value.empty() || value == "." || value.find('/') != std::string_view::npos;
  if (is_place && fits(name, {"*PATH", "*DIR", "*_DIRS", "*_HOME"})) return "a path or unset";
  if (set == nullptr) return "unset";
  return value.starts_with('/') ? "a path"
                                : fmt::format("value {:016x}", XXH3_64bits(value.data(), value.size()));
}

std::string setting_of_all() {
  std::uint64_t sum = 0;  // their order is chance
  for (const auto& [name, value] : *given_environment) {
    const std::string setting = name + setting_of(name.c_str());
    if (!may_differ(name.c_str())) sum += XXH3_64bits(setting.data(), setting.size());
  }
  return fmt::format("value {:016x}", sum);
}

}  // namespace troth::runtime
