#include "rma/tcp/send_log.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "network.hpp"

namespace troth::rma::test {
namespace {

Payload read_from(const SendLog& log, std::uint64_t position) {
  Payload bytes;
  while (position + bytes.size() < log.end()) {
    const Bytes run = log.run_at(position + bytes.size());
    bytes.insert(bytes.end(), run.begin(), run.end());
  }
  return bytes;
}

TEST(SendLog, ResumesAtAnyPositionThatWasNotReleased) {
  std::mt19937 random(1);
  const Payload source = pattern(2 << 20, 1);
  Payload expected;
  SendLog log;
  for (int round = 0; round < 1000; ++round) {
    const Bytes piece = Bytes(source).subspan(log.end(), random() % (2 * inline_bytes));
    log.append(piece);
    expected.insert(expected.end(), piece.begin(), piece.end());
    if (random() % 8 == 0) log.release(log.released() + random() % (log.end() - log.released() + 1));
    if (random() % 50 == 0) log.shrink();
    const std::uint64_t position =
        log.end() - random() % (std::min<std::uint64_t>(log.end() - log.released(), 30'000) + 1);
    ASSERT_TRUE(std::ranges::equal(read_from(log, position), Bytes(expected).subspan(position)));
  }
}

}  // namespace
}  // namespace troth::rma::test
