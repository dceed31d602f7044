// Usage: shared_work FOLDER echo|keys COUNT
//   echo  COUNT groups each return the one buffer of 8 MiB that all are given.
//   keys  A table is asked for COUNT keys, over and over. The task of each adds a line to FOLDER/trail.
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Bytes = troth::buffer<char>;

std::filesystem::path folder;

Bytes make() {
  Bytes bytes(8 << 20);
  std::fill_n(bytes.mutable_data(), bytes.size(), 'x');
  return bytes;
}

Bytes echo(const Bytes& bytes, long /*index*/) { return bytes; }
long count_all(const std::vector<Bytes>& all) { return std::ssize(all); }

long compute(long key) {
  std::ofstream(folder / "trail", std::ios::app) << key << ' ' << getpid() << '\n';
  return key;
}

future<long> ask(const troth::memo& table, long count, const std::vector<long>& /*earlier*/) {
  std::vector<future<long>> values;
  for (long key = 0; key < count; ++key) values.push_back(table.spawn<compute>(key));
  return spawn<ask>(table, count, values);
}

future<long> root(const std::vector<std::string>& arguments) {
  const long count = std::stol(arguments.at(2));
  if (arguments.at(1) == "keys") return ask(troth::memo(), count, {});
  const future<Bytes> shared = spawn<make>();
  std::vector<future<Bytes>> echoes;
  for (long index = 0; index < count; ++index)
    echoes.push_back(spawn<echo>({.team = troth::part(index, count), .group = true}, shared, index));
  return spawn<count_all>(echoes);
}

}  // namespace

int main(int argc, char** argv) {
  folder = argv[1];
  return troth::run<root>(argc, argv);
}
