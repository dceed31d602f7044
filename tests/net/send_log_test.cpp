#include "net/send_log.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "network.hpp"

namespace troth::net::test {
namespace {

Payload read_from(const SendLog& log, std::uint64_t position) {
  Payload bytes;
  std::array<iovec, 3> entries{};
  while (const std::size_t count = log.gather(position + bytes.size(), entries)) {
    for (const iovec& entry : std::span(entries).first(count)) {
      const auto* data = static_cast<const std::byte*>(entry.iov_base);
      bytes.insert(bytes.end(), data, data + entry.iov_len);
    }
  }
  return bytes;
}

TEST(SendLog, ResumesAtAnyPositionWithZerosForWhatWasReleased) {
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
    std::fill_n(expected.begin(), log.released(), std::byte{0});
    const std::uint64_t position = log.end() - random() % (std::min<std::uint64_t>(log.end(), 30'000) + 1);
    ASSERT_TRUE(std::ranges::equal(read_from(log, position), Bytes(expected).subspan(position)));
  }
}

}  // namespace
}  // namespace troth::net::test
