// Returns a file in pieces that are spread over all machines. Usage: pieces HEADER_BYTES PIECE_BYTES PIECES
#include <algorithm>
#include <troth/troth.hpp>

namespace {

troth::buffer<char> piece(std::size_t bytes, std::size_t index) {
  troth::buffer<char> made(bytes);
  std::fill_n(made.mutable_data(), bytes, static_cast<char>(index));
  return made;
}

troth::report root(const std::vector<std::string>& arguments) {
  troth::file file{"pieces.bin"};
  file.pieces.push_back(troth::spawn<piece>(std::stoul(arguments.at(0)), std::size_t{'h'}));
  for (std::size_t index = 0; index < std::stoul(arguments.at(2)); ++index) {
    file.pieces.push_back(troth::spawn<piece>({.place = troth::on_machine(index), .pinned = true},
                                              std::stoul(arguments.at(1)), index));
  }
  return {"made", {file}};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
