// Five keys differ only in a future. All five tasks throw, one error is caught, and the result holds the
// table.
#include <troth/troth.hpp>

namespace {

long invert(long /*matrix*/) { throw std::runtime_error("it is singular"); }

troth::task<std::pair<int, troth::memo>> root(std::vector<std::string> /*arguments*/) {
  const troth::memo table;
  std::array<troth::future<long>, 5> inverses;
  for (troth::future<long>& inverse : inverses) inverse = table.spawn<invert>(troth::ready(0L));
  int caught = 0;
  try {
    co_await inverses.front();
  } catch (const troth::error&) {
    ++caught;
  }
  co_return std::pair(caught, table);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
