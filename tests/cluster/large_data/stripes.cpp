// stripes write PIECES [FAILING]: returns the file "stripes", whose pieces of uneven sizes lie on all
// machines.
//   The fifth machine has only tiny ones. Piece number FAILING throws.
// stripes read NAME: checks every byte of such a file as an input, in parts that straddle the pieces.
// stripes groups NAME: the same in each of eight groups.
// stripes after FILE ...: does the rest once FILE exists.
#include <filesystem>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Bytes = troth::buffer<char>;
using Count = std::uint64_t;
using Pieces = std::vector<troth::future<Bytes>>;

constexpr Count first_bytes = 1000;
constexpr Count part_bytes = 2'500'001;

char byte_at(Count offset) { return static_cast<char>((offset + 1) * 0x9E3779B97F4A7C15ULL >> 56); }

Bytes make(Count offset, Count size) {
  Bytes bytes(size);
  char* const out = bytes.mutable_data();
  for (Count i = 0; i < size; ++i) out[i] = byte_at(offset + i);
  return bytes;
}

Bytes fail() { throw troth::user_error("this piece fails"); }

Pieces make_here(Count offset, Count size) { return {troth::ready(make(offset, size))}; }

troth::report join(Count size, const std::vector<Pieces>& lists) {
  troth::file file{"stripes", make(0, first_bytes)};
  for (const Pieces& list : lists) file.pieces.push_back(list.front());
  const troth::file start{"start", file.bytes, {file.pieces.begin(), file.pieces.begin() + 2}};
  return {std::to_string(size), {{"empty", {}}, start, file, {"first", file.bytes}}};
}

// The promise of every other piece is made at its home, and that of the rest by the root.
troth::future<troth::report> write(Count pieces, Count failing) {
  std::vector<troth::future<Pieces>> lists;
  Count offset = first_bytes;
  for (Count index = 0; index < pieces; ++index) {
    const Count machine = index / 3 % 5;
    const Count size = index % 7 * (machine == 4 ? 11 : 700'001);
    const troth::hints where{.place = troth::on_machine(machine), .pinned = true};
    if (index == failing) lists.push_back(troth::ready(Pieces{troth::spawn<fail>(where)}));
    lists.push_back(index % 2 == 0 ? troth::spawn<make_here>(where, offset, size)
                                   : troth::ready(Pieces{troth::spawn<make>(where, offset, size)}));
    offset += size;
  }
  return troth::spawn<join>(offset, lists);
}

Count check(Count offset, const Bytes& bytes) {
  for (const char byte : bytes.span()) {
    if (byte != byte_at(offset++)) throw troth::user_error("a wrong byte before " + std::to_string(offset));
  }
  return bytes.size();
}

Count add(const std::vector<Count>& sizes) {
  Count total = 0;
  for (const Count size : sizes) total += size;
  return total;
}

troth::future<Count> read_all(const std::string& name) {
  std::vector<troth::future<Count>> sizes;
  const Count size = troth::input_size(name);
  for (Count offset = 0; offset < size; offset += part_bytes) {
    const troth::hints where{.place = troth::on_machine(offset / part_bytes), .pinned = true};
    sizes.push_back(troth::spawn<check>(
        where, offset, troth::input(name, offset, std::min(part_bytes, size - offset), where)));
  }
  return troth::spawn<add>(sizes);
}

troth::report say(Count total) { return {std::to_string(total), {}}; }

troth::future<troth::report> root(const std::vector<std::string>& arguments) {
  const std::string& verb = arguments.at(0);
  const std::string& object = arguments.at(1);
  if (verb == "write")
    return write(std::stoull(object), arguments.size() > 2 ? std::stoull(arguments[2]) : UINT64_MAX);
  if (verb == "read") return troth::spawn<say>(read_all(object));
  if (verb == "groups") {
    std::vector<troth::future<Count>> sizes(8);
    for (troth::future<Count>& size : sizes) size = troth::spawn<read_all>({.group = true}, object);
    return troth::spawn<say>(troth::spawn<add>(sizes));
  }
  if (std::filesystem::exists(object)) return root({arguments.begin() + 2, arguments.end()});
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return troth::spawn<root>(arguments);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
