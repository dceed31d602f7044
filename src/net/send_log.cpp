#include "net/send_log.hpp"

#include <algorithm>
#include <array>

namespace troth::net {
namespace {

constexpr std::array<std::byte, 4096> zeros{};

iovec entry_for(const std::byte* data, std::size_t size) {
  return {const_cast<std::byte*>(data), size};  // NOLINT(*-const-cast): sendmsg only reads it
}

}  // namespace

void SendLog::append(Bytes bytes) {
  if (bytes.size() > inline_bytes) {
    segments_.push_back({end_, bytes.size(), bytes.data(), copies_.size()});
  } else {
    if (segments_.empty() || segments_.back().borrowed != nullptr) {
      segments_.push_back({end_, 0, nullptr, copies_.size()});
    }
    segments_.back().size += bytes.size();
    copies_.insert(copies_.end(), bytes.begin(), bytes.end());
  }
  end_ += bytes.size();
}

void SendLog::release(std::uint64_t position) {
  released_ = std::max(released_, position);
  // Waiting until half is dead keeps the cost of moving the rest constant for each byte.
  if (!segments_.empty() && released_ - segments_.front().start >= end_ - released_) compact();
}

void SendLog::compact() {
  segments_.erase(segments_.begin(), find(released_));
  if (segments_.empty()) {
    copies_.clear();
    return;
  }
  if (Segment& front = segments_.front(); front.borrowed == nullptr) {
    const std::size_t dead = released_ - front.start;
    front = {released_, front.size - dead, nullptr, front.copies_offset + dead};
  }
  const std::size_t dropped = segments_.front().copies_offset;
  copies_.erase(copies_.begin(), copies_.begin() + static_cast<std::ptrdiff_t>(dropped));
  for (Segment& segment : segments_) segment.copies_offset -= dropped;
}

void SendLog::shrink() {
  compact();
  segments_.shrink_to_fit();
  copies_.shrink_to_fit();
}

std::vector<SendLog::Segment>::const_iterator SendLog::find(std::uint64_t position) const {
  return std::partition_point(segments_.begin(), segments_.end(), [&](const Segment& segment) {
    return segment.start + segment.size <= position;
  });
}

std::size_t SendLog::gather(std::uint64_t position, std::span<iovec> entries) const {
  std::size_t count = 0;
  while (position < released_ && count < entries.size()) {
    const std::size_t size = std::min(zeros.size(), released_ - position);
    entries[count++] = entry_for(zeros.data(), size);
    position += size;
  }
  for (auto segment = find(position); segment != segments_.end() && count < entries.size(); ++segment) {
    const std::byte* data =
        segment->borrowed != nullptr ? segment->borrowed : copies_.data() + segment->copies_offset;
    const std::size_t skipped = position - segment->start;
    entries[count++] = entry_for(data + skipped, segment->size - skipped);
    position = segment->start + segment->size;
  }
  return count;
}

}  // namespace troth::net
