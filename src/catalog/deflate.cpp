#include "catalog/deflate.hpp"

#include <array>
#include <boost/beast/zlib.hpp>

namespace troth::catalog {
namespace {

namespace zlib = boost::beast::zlib;

template <class Stream>
std::string pass_through(std::string_view input, zlib::Flush flush) {
  Stream stream;
  zlib::z_params state{};
  state.next_in = input.data();
  state.avail_in = input.size();
  std::string output;
  std::array<char, 65536> chunk{};
  for (;;) {
    state.next_out = chunk.data();
    state.avail_out = chunk.size();
    boost::system::error_code outcome;
    stream.write(state, flush, outcome);
    output.append(chunk.data(), chunk.size() - state.avail_out);
    if (outcome == zlib::error::end_of_stream) return output;
    if (outcome) throw boost::system::system_error(outcome);
  }
}

}  // namespace

// The reader looks a little past the end.
std::string deflate(std::string_view plain) {
  return pass_through<zlib::deflate_stream>(plain, zlib::Flush::finish) + "    ";
}

std::string inflate(std::string_view deflated) {
  return pass_through<zlib::inflate_stream>(deflated, zlib::Flush::sync);
}

}  // namespace troth::catalog
