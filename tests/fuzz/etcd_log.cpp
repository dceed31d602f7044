// etcd's log, as a damaged disk may leave it. Any bytes have a position, and the copy that revives them keeps
// it.
#include "catalog/etcd_log.hpp"

#include <fstream>

#include "../unit/security/scratch_folder.hpp"
#include "base/require.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace fs = std::filesystem;
  using namespace troth::catalog;
  const troth::security::ScratchFolder scratch;
  const fs::path member = scratch / "old/member";
  fs::create_directories(member / "wal");
  fs::create_directories(member / "snap");
  std::ofstream(member / "wal/0.wal") << std::string(data, data + size);

  const LogPosition position = read_log_position(member.parent_path());
  if (position.second == 0) return 0;
  copy_with_whole_log(member.parent_path(), scratch / "copy");
  troth::require(read_log_position(scratch / "copy") >= position, "the copy of a log is older than the log");
  return 0;
}
