// How fast values move: to thousands of readers at once, and from one node to the next.
#include <thread>

#include "bench/measure.hpp"

namespace bench {
namespace {

using troth::future;
using troth::spawn;
using Hot = troth::buffer<Word>;

struct Envelope {
  future<Hot> inner;
};

// One node's readers. The struct lets the caller learn that they exist without waiting for them.
struct Readers {
  future<Stamp> last_read;
};

Stamp read_value(const Hot& value, std::size_t reader) {
  read_hot(value.data(), value.size(), reader);
  return Stamp::now();
}

future<Stamp> open_and_read(const Envelope& envelope, std::size_t reader) {
  return spawn<read_value>({.pinned = true}, envelope.inner, reader);
}

// The host is 0 unless all have the same.
Stamp latest(const std::vector<Stamp>& stamps) {
  Stamp last = stamps.front();
  for (const Stamp& stamp : stamps)
    last = {std::max(last.us, stamp.us), stamp.host == last.host ? last.host : 0};
  return last;
}

template <auto Read, class Value>
Readers attach_readers(future<Value> value, std::size_t first, std::size_t stride, std::size_t end) {
  std::vector<future<Stamp>> reads;
  for (std::size_t reader = first; reader < end; reader += stride)
    reads.push_back(spawn<Read>({.pinned = true}, value, reader));
  return {spawn<latest>(reads)};
}

future<Stamp> last_read_of(const Readers& readers) { return readers.last_read; }

// Gathers up a tree, or else the first node's own messages would be most of what is timed.
future<Stamp> last_read_among(const std::vector<future<Readers>>& groups, std::size_t node = 0) {
  constexpr std::size_t radix = 8;
  std::vector<future<Stamp>> reads{spawn<last_read_of>(pinned_to(node), groups[node])};
  for (std::size_t child = node * radix + 1; child <= (node + 1) * radix && child < groups.size(); ++child)
    reads.push_back(last_read_among(groups, child));
  return spawn<latest>(pinned_to(node), reads);
}

// Across hosts there is no common clock, so the time then runs until the producer's node has heard from all.
troth::task<double> time_hot(Settings settings) {
  troth::promise<Hot> hot({.label = "hot"});
  troth::promise<Envelope> envelope({.label = "envelope"});
  const std::size_t nodes = std::min<std::size_t>(troth::nodes(), settings.readers);
  const auto is_early = [&](std::size_t node) {
    return settings.mode != Attach::after && (settings.mode != Attach::mixed || node % 2 == 1);
  };
  const auto attach = [&](std::size_t node) {
    return settings.mode == Attach::nested
               ? spawn<attach_readers<open_and_read, Envelope>>(pinned_to(node), envelope.get_future(), node,
                                                                nodes, settings.readers)
               : spawn<attach_readers<read_value, Hot>>(pinned_to(node), hot.get_future(), node, nodes,
                                                        settings.readers);
  };

  std::vector<future<Readers>> groups(nodes);
  for (std::size_t node = 0; node < nodes; ++node) {
    if (is_early(node)) groups[node] = attach(node);
  }
  future<Stamp> last_read;
  if (is_early(0)) last_read = last_read_among(groups);
  for (const auto& group : groups) {
    if (group.valid()) co_await group;
  }
  Hot value(settings.bytes / sizeof(Word));
  std::iota(value.mutable_data(), value.mutable_data() + value.size(), 1);
  std::this_thread::sleep_for(
      std::chrono::milliseconds(settings.scaled(200)));  // attaches are still on their way

  const Stamp set = Stamp::now();
  hot.set_value(std::move(value));
  envelope.set_value({hot.get_future()});
  for (std::size_t node = 0; node < nodes; ++node) {
    if (!is_early(node)) groups[node] = attach(node);
  }
  if (!is_early(0)) last_read = last_read_among(groups);
  const Stamp last = co_await last_read;
  co_return ((last.host == set.host ? last.us : now_us()) - set.us) / 1000;
}

troth::task<Figure> warm_then_time_hot(Settings settings) {
  co_await spawn<time_hot>(pinned_to(0), settings);
  co_return spawn<time_hot>(pinned_to(0), settings);
}

template <class Bytes>
Bytes filled(std::size_t size, char byte) {
  if constexpr (std::is_same_v<Bytes, troth::buffer<char>>) {
    Bytes bytes(size);
    std::fill_n(bytes.mutable_data(), size, byte);
    return bytes;
  } else {
    return Bytes(size, byte);
  }
}

template <class Bytes>
Word common_byte(const Bytes& bytes) {
  check(bytes[0] == bytes[bytes.size() - 1], "a value's two ends");
  return static_cast<unsigned char>(bytes[0]);
}

template <class Bytes>
Bytes refill(const Bytes& old) {
  return filled<Bytes>(old.size(), static_cast<char>(common_byte(old) + 1));
}

template <class Bytes>
future<double> run_passes(const Settings& settings) {
  const int passes =
      settings.scaled(static_cast<int>(std::clamp<std::size_t>((1 << 30) / settings.bytes, 4, 4000)));
  future<Bytes> last = troth::ready(filled<Bytes>(settings.bytes, 0));
  for (int pass = 1; pass <= passes; ++pass) last = spawn<refill<Bytes>>(pinned_to(pass), std::move(last));
  return units_if(spawn<common_byte<Bytes>>(pinned_to(passes), last), passes % 256, passes);
}

// Each task names the next, so that no node spawns them all. Returns the last value's byte.
future<Word> pass_on(const troth::buffer<char>& value, std::uint64_t node, int passes) {
  if (passes == 0) return troth::ready(common_byte(value));
  return spawn<pass_on>(pinned_to(node + 1), troth::ready(refill(value)), node + 1, passes - 1);
}

// Its units are kilobytes, so that one over the microseconds for each is gigabytes a second.
future<double> run_streams(const Settings& settings) {
  std::vector<future<Word>> ends(std::size_t{16} * settings.workers);
  const std::size_t bytes_each = (std::size_t{8} << 30) / ends.size();
  const int passes =
      settings.scaled(static_cast<int>(std::clamp<std::size_t>(bytes_each / settings.bytes, 1, 500)));
  for (std::size_t node = 0; node < ends.size(); ++node)
    ends[node] = spawn<pass_on>(pinned_to(node), troth::ready(filled<troth::buffer<char>>(settings.bytes, 0)),
                                node, passes);
  const double kilobytes = static_cast<double>(ends.size() * passes * settings.bytes) / 1000;
  return units_if(spawn<sum<Word>>(ends), ends.size() * (passes % 256), kilobytes);
}

double reciprocal(double figure) { return 1 / figure; }

}  // namespace

Figure hot(const Settings& settings) { return spawn<warm_then_time_hot>(settings); }
Figure pass_buffer(const Settings& settings) { return us_each<run_passes<troth::buffer<char>>>(settings); }
Figure pass_vector(const Settings& settings) { return us_each<run_passes<std::vector<char>>>(settings); }
Figure pass_string(const Settings& settings) { return us_each<run_passes<std::string>>(settings); }
Figure stream(const Settings& settings) { return spawn<reciprocal>(us_each<run_streams>(settings)); }

}  // namespace bench
