// An enum whose hook shows that it was used: a small number arrives a thousand times as large.
#include <troth/troth.hpp>

enum class Mark : int {};

template <>
struct troth::value_traits<Mark> {
  static std::string save(Mark mark) { return std::to_string(static_cast<int>(mark)); }
  static Mark load(const std::string& text) { return Mark{1000 * (text.front() - '0')}; }
};

namespace {

struct Marked {
  Mark mark;
};

std::string spell(Mark alone, const std::vector<Mark>& many, std::array<Mark, 1> few, Marked member) {
  std::string text;
  for (const Mark mark : {alone, many.back(), few[0], member.mark})
    text += ' ' + std::to_string(static_cast<int>(mark));
  return text.substr(1);
}

troth::future<std::string> root(const std::vector<std::string>& /*arguments*/) {
  return troth::spawn<spell>(Mark{1}, std::vector(1000, Mark{2}), std::array{Mark{3}}, Marked{Mark{4}});
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
