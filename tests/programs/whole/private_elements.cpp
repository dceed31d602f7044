// A loop over a buffer whose elements have only constant private members keeps its grain. A stamp counts its
// tasks.
#include <troth/troth.hpp>

namespace {

class Length {
  [[maybe_unused]] double metres_ = 0;
};
struct Stamp {
  int decoding = 0;
};

}  // namespace

template <>
struct troth::value_traits<Length> : troth::as_bytes {};
template <>
struct troth::value_traits<Stamp> {
  static constexpr bool shareable = true;
  static inline std::atomic<int> decodings{0};

  static int save(const Stamp& /*stamp*/) { return 0; }
  static Stamp load(int /*nothing*/) { return {++decodings}; }
};

namespace {

int decoding_of(int /*index*/, const troth::buffer<Length>& /*lengths*/, const Stamp& stamp) {
  return stamp.decoding;
}
std::string judge(const std::vector<int>& decodings) {
  return std::ranges::max(decodings) <= 4 ? "few" : "many";
}

troth::future<std::string> root(const std::vector<std::string>& /*arguments*/) {
  return troth::spawn<judge>(
      troth::parallel_for<decoding_of>({0, 4000, 1000}, troth::buffer<Length>(10), Stamp{}));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
