// Jobs whose values do not fit in memory together.
// Usage: heavy_values pairs           each task reads two values of 6 MiB, and then takes 20 MiB
//        heavy_values spread          after the message "go", 150 values of 1 MiB over all machines
//        heavy_values pieces BYTES    100 values of 1 MiB, each in buffers of that size
#include <unistd.h>

#include <csignal>
#include <numeric>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Bytes = troth::buffer<char>;
using Pieces = std::vector<Bytes>;

constexpr long mebibyte = 1 << 20;

Pieces make(long bytes, long piece_bytes) {
  Pieces pieces;
  for (; bytes > 0; bytes -= piece_bytes)
    std::fill_n(pieces.emplace_back(piece_bytes).mutable_data(), piece_bytes, 1);
  return pieces;
}

long look(const Pieces& pieces, long /*earlier*/) { return std::ssize(pieces); }
long total(const std::vector<long>& parts) { return std::reduce(parts.begin(), parts.end()); }

long combine(const Pieces& first, const Pieces& second, long /*earlier*/) {
  usleep(300'000);
  return std::ssize(make(20 * mebibyte, 20 * mebibyte)) + std::ssize(first) + std::ssize(second);
}

// No value is read for the second time until all have been made.
future<long> read_twice(long count, long bytes, long piece_bytes, bool in_pairs) {
  std::vector<future<Pieces>> values;
  std::vector<future<long>> parts;
  for (long index = 0; index < count; ++index) {
    const troth::hints there{.place = troth::on_machine(index)};
    parts.push_back(spawn<look>(there, values.emplace_back(spawn<make>(there, bytes, piece_bytes)), 0));
  }
  const future<long> all_made = spawn<total>(std::exchange(parts, {}));
  for (long index = 0; index < count; index += in_pairs ? 2 : 1) {
    parts.push_back(in_pairs ? spawn<combine>(values[index], values[index + 1], all_made)
                             : spawn<look>({.place = troth::on_machine(index)}, values[index], all_made));
  }
  return spawn<total>(parts);
}

future<long> spread(const Bytes& /*message*/) { return read_twice(150, mebibyte, mebibyte, false); }

future<long> root(const std::vector<std::string>& arguments) {
  if (arguments.at(0) == "pairs") return read_twice(24, 6 * mebibyte, 6 * mebibyte, true);
  if (arguments[0] == "spread") return spawn<spread>(troth::receive("go"));
  return read_twice(100, mebibyte, std::stol(arguments.at(1)), false);
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGXFSZ, SIG_IGN);  // so that a limit on files' sizes acts as a full disk
  return troth::run<root>(argc, argv);
}
