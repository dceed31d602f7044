// A result of 240 MiB, whose pieces are made on every machine and set through the root's promises.
#include <algorithm>
#include <troth/troth.hpp>

namespace {

using Piece = troth::buffer<char>;

void make_piece(troth::promise<Piece> duty) {
  Piece piece(std::size_t{6} << 20);
  std::fill_n(piece.mutable_data(), piece.size(), 'x');
  duty.set_value(std::move(piece));
}

troth::report root(const std::vector<std::string>& /*arguments*/) {
  troth::file file{.name = "large", .bytes = {}};
  for (int i = 0; i < 40; ++i) {
    troth::promise<Piece> duty;
    file.pieces.push_back(duty.get_future());
    troth::spawn<make_piece>({.place = troth::on_machine(i), .pinned = true}, std::move(duty));
  }
  return {.text = "", .files = {std::move(file)}};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
