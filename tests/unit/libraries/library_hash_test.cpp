#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>

#include "runtime/guest/loaded_files.hpp"

namespace troth::runtime {
namespace {

TEST(LibraryHash, SeesOneByteOfALargeSegmentThoughTheBuildIdIsTheSame) {
  constexpr std::size_t bytes = std::size_t{65} << 20;
  struct Head {
    Elf64_Ehdr file;
    std::array<Elf64_Phdr, 2> segments;
    Elf64_Nhdr note;
    std::array<char, 8> owner_and_id;
  };
  const Head head{
      {.e_phoff = offsetof(Head, segments), .e_phnum = 2},
      {{{.p_type = PT_LOAD, .p_flags = PF_R, .p_filesz = bytes},
        {.p_type = PT_NOTE, .p_offset = offsetof(Head, note), .p_filesz = sizeof(Elf64_Nhdr) + 8}}},
      {4, 4, NT_GNU_BUILD_ID},
      {'G', 'N', 'U', 0, 1, 2, 3, 4}};
  const int library = memfd_create("library", MFD_CLOEXEC);
  ASSERT_EQ(write(library, &head, sizeof head), ssize_t{sizeof head});
  const auto hash_if_it_ends_in = [&](char last) {
    EXPECT_EQ(pwrite(library, &last, 1, bytes - 1), 1);
    return hash_of_library_file("/proc/self/fd/" + std::to_string(library));
  };
  EXPECT_NE(hash_if_it_ends_in(1), hash_if_it_ends_in(2));
  close(library);
}

}  // namespace
}  // namespace troth::runtime
