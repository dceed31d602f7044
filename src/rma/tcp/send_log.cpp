#include "rma/tcp/send_log.hpp"

#include <algorithm>

namespace troth::rma {

void SendLog::append(Bytes bytes) {
  if (bytes.size() <= inline_bytes) return copy(bytes);
  segments_.push_back({end_, bytes.size(), bytes.data(), copies_.size()});
  end_ += bytes.size();
}

void SendLog::copy(Bytes bytes) {
  if (segments_.empty() || segments_.back().borrowed != nullptr)
    segments_.push_back({end_, 0, nullptr, copies_.size()});
  segments_.back().size += bytes.size();
  copies_.insert(copies_.end(), bytes.begin(), bytes.end());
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

Bytes SendLog::run_at(std::uint64_t position) const {
  const Segment& segment = *find(position);
  const std::byte* data =
      segment.borrowed != nullptr ? segment.borrowed : copies_.data() + segment.copies_offset;
  return Bytes(data, segment.size).subspan(position - segment.start);
}

}  // namespace troth::rma
