#include "runtime/promise/husks.hpp"

#include "base/plant.hpp"
#include "runtime/promise/copy_cache.hpp"
#include "runtime/promise/export.hpp"

namespace troth::runtime {

void make_husk(ThreadContext& context, Cell& proxy, Parcel& value) {
  Directory directory(context);
  ByteWriter& head = context.outlet().begin_head();
  Shares none(0);
  directory.write_head(head, value, none, nobody);
  Export* husk = &Export::create(context, head.bytes(), &value);
  std::swap(husk, directory.details(*directory.lock(proxy)).husk);
  if (husk != nullptr) husk->destroy(context);
}

bool fill_from_husk(Dataflow& flow, Cell& proxy) {
  if (proxy.link.details.load(relaxed) == nullptr) return false;
  Directory directory(flow);
  LockedLink link = directory.lock(proxy);
  LinkDetails& details = directory.details(*link);
  // While it is out, an eviction cannot free it. Only whoever has the attach puts one back.
  Export* const husk = std::exchange(details.husk, nullptr);
  if (husk == nullptr) return false;
  const std::uint64_t seed = flow.outlet().random();
  if (!planted<"borrowed-not-told">) details.borrowed += seed;
  link.unlock();

  ByteReader head(husk->head());
  Shares shares(seed);
  Parcel& value = directory.read_head(head, shares, 0);
  husk->bind(value);
  link = directory.lock(proxy);
  details.husk = husk;
  link.unlock();
  flow.fill(proxy, value, true);
  CopyCache(flow).note_copy(proxy);
  return true;
}

}  // namespace troth::runtime
