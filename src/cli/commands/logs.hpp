// Gathers what a job's nodes wrote on every machine.
#pragma once

#include <cstdio>

#include "cli/client.hpp"

namespace troth::cli {

// Who wrote a file.
struct LogFile {
  unsigned attempt = 0;
  unsigned first_node = 0;
  unsigned last_node = 0;
  std::string machine;
  auto operator<=>(const LogFile&) const = default;
};

// `stem` is the file's name without its extension.
[[nodiscard]] LogFile writer_of(const std::string& machine, const std::string& stem);

// Puts the machine, node and attempt before each line.
[[nodiscard]] std::string mark_lines(const LogFile& file, std::string text);

// Calls `take` from one thread at a time, with the pieces of each file in order.
void gather_files(Client& client, const std::string& job, const std::string& extension,
                  const std::function<void(const LogFile&, std::string_view)>& take);

// Prints each line, marked with its machine, node and attempt. No `nodes` means all.
void print_logs(Client& client, const std::string& job, std::FILE* output,
                const std::vector<std::uint32_t>& nodes = {});

}  // namespace troth::cli
