// Usage: small_hoard MEBIBYTES. Two machines each make that much of values that are too small to evict, emit
// a file, and keep the values until the message "go".
#include <array>
#include <troth/troth.hpp>

namespace {

using Row = std::array<char, 1024>;
using Rows = std::vector<troth::future<Row>>;
using Bytes = troth::buffer<char>;

Rows make(std::uint64_t count, unsigned machine) {
  Rows rows;
  while (rows.size() < count) rows.push_back(troth::ready(Row{1}));
  (void)troth::emit("made-" + std::to_string(machine), Bytes());
  return rows;
}

std::size_t count(const Rows& rows, const Bytes&) { return rows.size(); }
std::size_t add(std::size_t one, std::size_t other) { return one + other; }

troth::future<std::size_t> root(const std::vector<std::string>& words) {
  const auto half = [&, go = troth::receive("go")](unsigned machine) {
    const troth::hints here{.place = troth::on_machine(machine), .pinned = true};
    return troth::spawn<count>(
        here, troth::spawn<make>(here, std::uint64_t{std::stoull(words.at(0))} << 10, machine), go);
  };
  return troth::spawn<add>(half(0), half(1));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
