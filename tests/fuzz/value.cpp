// A value, from the bytes that messages and checkpoints hold to a C++ object. Any bytes give an object or an
// error, and an object survives another trip.
#include <map>
#include <set>

#include "base/require.hpp"
#include "runtime/task/worker.hpp"
#include "troth/troth.hpp"

namespace troth::runtime {
namespace {

struct Padded {
  char small;
  double large;
};

struct Everything {
  std::variant<std::string, std::vector<double>, std::vector<Padded>, std::array<std::string, 2>,
               std::map<int, std::set<short>>, buffer<std::uint32_t>, future<Everything>>
      choice;
  std::optional<std::pair<std::complex<float>, std::vector<buffer<char>>>> extra;
};
using Value = std::vector<Everything>;

struct Unheard final : Signals {
  void wake_worker(std::uint32_t /*seat*/, std::atomic<std::uint32_t>& /*state*/) override {}
  void wake_agent() override {}
};

struct Sandbox {
  static constexpr std::size_t budget_bytes = std::size_t{64} << 20;

  Attempt attempt{.topology = Topology({{1, 1}})};
  SteadyClock clock;
  Unheard signals;
  memory::Mapping mapping{Domain::mapping_bytes(budget_bytes, {1, 1}), false};
  Worker worker{Domain::create(mapping.bytes(), attempt, 0, budget_bytes, clock, signals), 0};
};

Parcel& read(Worker& worker, Bytes bytes) {
  ByteReader in(bytes);
  Parcel& parcel =
      read_head(worker, in, [&]() -> Cell& { return worker.new_cell(in.get<Address>(), false); });
  take_bulk(worker, parcel, in.rest(), nullptr);
  return parcel;
}

ByteWriter image_of(Worker& worker, const Value& value) {
  Parcel& parcel = *detail::build_parcel([&](auto& sink) { detail::encode(sink, value); });
  ByteWriter out;
  write_head(out, parcel, [&](const Cell& cell) { out.put(cell.address); });
  visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
    out.pad_to(bulk_alignment);
    out.append({slice.data, slice.size});
  });
  worker.release(parcel);
  return out;
}

Value value_of(Worker& worker, Bytes bytes) {
  const auto release = [&](Parcel* parcel) { worker.release(*parcel); };
  const std::unique_ptr<Parcel, decltype(release)> parcel(&read(worker, bytes), release);
  return detail::decode_value<Value>(*parcel);
}

// Stands for a checkpoint. Any name that it has not been given is a block of zeros.
struct AnyNames final : Resolver {
  Cell& cell(const Address& address) override { return Worker::current()->new_cell(address, false); }
  Block& block(const BlockName& name) override {
    if (const auto found = given.find(name); found != given.end())
      return *ThreadContext::retain(*found->second);
    Block& zeros = *Worker::current()->new_block(name.serial % 2048);
    std::fill_n(zeros.data(), zeros.size, std::byte{0});
    return zeros;
  }

  std::map<BlockName, Block*> given;
};

Value saved_value_of(Worker& worker, Bytes bytes, AnyNames& names) {
  ByteReader in(bytes);
  const auto release = [&](Parcel* parcel) { worker.release(*parcel); };
  const std::unique_ptr<Parcel, decltype(release)> parcel(&read_saved(worker, in, names), release);
  return detail::decode_value<Value>(*parcel);
}

Value saved_and_read(Worker& worker, const Value& value) {
  Parcel& parcel = *detail::build_parcel([&](auto& sink) { detail::encode(sink, value); });
  ByteWriter out;
  write_saved(worker, out, parcel);
  AnyNames names;
  visit_named_blocks(parcel, [&](Block& block) { names.given[worker.name_of(block)] = &block; });
  Value copy = saved_value_of(worker, out.bytes(), names);
  worker.release(parcel);
  return copy;
}

void fuzz(Bytes bytes, bool is_saved) {
  AnyNames names;
  const Value value =
      is_saved ? saved_value_of(*Worker::current(), bytes, names) : value_of(*Worker::current(), bytes);
  const ByteWriter image = image_of(*Worker::current(), value);
  try {
    const ByteWriter again = image_of(*Worker::current(), value_of(*Worker::current(), image.bytes()));
    require(std::ranges::equal(image.bytes(), again.bytes()), "a value changed on a trip");
    const ByteWriter restored = image_of(*Worker::current(), saved_and_read(*Worker::current(), value));
    require(std::ranges::equal(image.bytes(), restored.bytes()), "a value changed in a checkpoint");
  } catch (const std::exception& refusal) {
    require(false, refusal.what());
  }
}

}  // namespace
}  // namespace troth::runtime

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace troth::runtime;
  // A malformed record ends a real job, so what was read of it is never freed.
  static std::unique_ptr<Sandbox> sandbox;
  if (!sandbox || sandbox->worker.domain().budget.used() > Sandbox::budget_bytes / 4)
    sandbox = std::make_unique<Sandbox>();
  const Worker::Scope scope(sandbox->worker);
  for (const bool is_saved : {false, true}) {
    try {
      fuzz(std::as_bytes(std::span(data, size)), is_saved);
    } catch (const Malformed&) {
    } catch (const troth::error&) {
    }
  }
  return 0;
}
