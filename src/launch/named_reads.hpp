// What a script or another program reads cannot be watched. So it is taken to read every variable and file
// that its text or its command line names.
#pragma once

#include <filesystem>
#include <set>
#include <sstream>
#include <string>
#include <vector>

#include "base/environment.hpp"
#include "base/whole_file.hpp"
#include "launch/read_notes.hpp"

namespace troth::launch {

class NamedReads {
 public:
  explicit NamedReads(ReadNotes notes) : notes_(notes) {}

  void note(std::string_view script) {
    const std::string code = without_comments(script);
    const std::string_view text = code;
    each_word(text, "_", [&](std::string_view word) {
      // Only such names can be left out of a job's fingerprint.
      if (word.size() > 2 && std::ranges::none_of(word, [](char each) { return each >= 'a'; }) &&
          word.front() >= 'A' && seen_.emplace(word).second)
        notes_.note_variable(word);
    });
    // A folder may be named after the file that is joined to it.
    for (int round = 0; round < 2; ++round) {
      each_word(text, "_./+-@%~${}", [&](std::string_view word) {
        const std::string_view before = text.substr(0, static_cast<std::size_t>(word.data() - text.data()));
        if (ends_in_redirection(before)) return;
        // As in ${NAME:-default}.
        if (before.ends_with(':') && word.starts_with('-') && word.ends_with('}'))
          word = word.substr(1, word.size() - 2);
        note_word(expanded(word), !sets_name_of_output(text, before));
      });
    }
  }

 private:
  // Only whole lines, since a # elsewhere may be quoted.
  static std::string without_comments(std::string_view text) {
    std::string code;
    std::istringstream lines{std::string(text)};
    for (std::string line; std::getline(lines, line);) {
      const std::size_t start = line.find_first_not_of(" \t");
      if (start != std::string::npos && (line[start] != '#' || line.starts_with("#!"))) code += line + '\n';
    }
    return code;
  }

  static bool ends_in_redirection(std::string_view text) {
    return text.substr(0, text.find_last_not_of(" \"'${") + 1).ends_with('>');
  }

  // Whether `before` ends in NAME=, and every other mention of NAME in `text` follows a >.
  static bool sets_name_of_output(std::string_view text, std::string_view before) {
    before = before.substr(0, before.find_last_not_of("\"'") + 1);
    if (!before.ends_with('=')) return false;
    std::string_view name;
    each_word(before.substr(before.find_last_of(" \t\n;") + 1), "_",
              [&](std::string_view word) { name = word; });
    std::size_t outputs = 0;
    std::size_t others = 0;
    each_word(text, "_", [&](std::string_view word) {
      if (word != name || word.data() == name.data()) return;
      ++(ends_in_redirection(text.substr(0, static_cast<std::size_t>(word.data() - text.data()))) ? outputs
                                                                                                  : others);
    });
    return outputs != 0 && others == 0;
  }

  // Words are made of letters, digits and `marks`.
  static void each_word(std::string_view text, std::string_view marks, const auto& visit) {
    const auto belongs = [&](unsigned char each) {
      return std::isalnum(each) != 0 || each > SCHAR_MAX ||
             marks.find(static_cast<char>(each)) != std::string_view::npos;
    };
    for (auto rest = text; !rest.empty();) {
      const auto length = static_cast<std::size_t>(std::ranges::find_if_not(rest, belongs) - rest.begin());
      if (length != 0) visit(rest.substr(0, length));
      rest.remove_prefix(std::max<std::size_t>(length, 1));
    }
  }

  // As a shell would, for ~, $NAME and ${NAME}.
  static std::string expanded(std::string_view word) {
    std::string path = word.starts_with("~/") ? "$HOME" + std::string(word.substr(1)) : std::string(word);
    const std::string spelt = path;
    std::size_t done = 0;
    path.clear();
    each_word(spelt, "_", [&](std::string_view name) {
      const auto start = static_cast<std::size_t>(name.data() - spelt.data());
      const std::string_view before = std::string_view(spelt).substr(0, start);
      const std::size_t sign = before.ends_with("${") ? 2 : before.ends_with('$') ? 1 : 0;
      const char* const value = variable(name);
      if (sign == 0 || value == nullptr) return;
      path += spelt.substr(done, start - sign - done) + value;
      done = std::min(spelt.size(), start + name.size() + sign - 1);
    });
    return path + spelt.substr(done);
  }

  // What follows a script's own variable, or a `cd`, may be in any folder that has been named.
  void note_word(const std::string& word, bool may_be_read) {
    std::error_code ignored;
    if (!may_be_read && !std::filesystem::is_directory(word, ignored)) return;
    if (word.find_first_of("./") != std::string::npos) note_path(std::filesystem::absolute(word, ignored));
    const std::size_t unknown = word.find_last_of("$}");
    const std::size_t tail =
        word.find_first_not_of('/', unknown == std::string::npos ? 0 : word.find('/', unknown));
    if (tail == std::string::npos || word.find_first_not_of("./", tail) == std::string::npos) return;
    for (std::size_t index = 0, count = folders_.size(); index < count; ++index)
      note_path(folders_[index] / word.substr(tail));
  }

  void note_path(const std::filesystem::path& path) {
    constexpr std::size_t most_folders = 64;
    std::error_code ignored;
    if (!seen_.insert(path).second || !notes_.counts(path.native())) return;
    if (folders_.size() < most_folders && path.has_relative_path() &&
        std::filesystem::is_directory(path, ignored))
      folders_.push_back(path);
    if (!std::filesystem::is_regular_file(path, ignored)) return;
    notes_.note_file(path.c_str(), state_at(path.c_str()));
    constexpr std::uintmax_t longest_script = 1 << 20;
    if (std::filesystem::file_size(path, ignored) > longest_script || ::access(path.c_str(), R_OK) != 0)
      return;
    const std::string text = read_whole_file(path);
    static const std::set<std::string> endings{".sh", ".bash", ".env", ".py", ".pl"};
    if (text.starts_with("#!") || endings.contains(path.extension())) note(text);
  }

  ReadNotes notes_;
  std::set<std::string, std::less<>> seen_;
  std::vector<std::filesystem::path> folders_;
};

}  // namespace troth::launch
