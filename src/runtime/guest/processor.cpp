#include "runtime/guest/processor.hpp"

#include <cpuid.h>
#include <fmt/format.h>
#include <immintrin.h>
#include <link.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "runtime/guest/loaded_files.hpp"
#include "troth/processor.hpp"

// Each is null unless the program has it.
extern "C" {
[[gnu::weak]] void OPENSSL_ia32_cpuid();  // NOLINT(readability-identifier-naming)
// The sizes to which Eigen cuts its products. They are 0 until they are set or first used.
[[gnu::weak]] extern std::array<std::ptrdiff_t, 3> eigen_cache_sizes asm(
    "_ZZN5Eigen8internal20manage_caching_sizesENS_6ActionEPlS2_S2_E12m_cacheSizes");
}

namespace troth::runtime {
namespace {

struct Features {
  std::uint32_t ebx = 0;  // of leaf 7
  std::uint32_t edx = 0;
  bool saves_zmm = false;
};

[[gnu::noinline]] std::uint32_t saved_registers() {
  std::uint32_t low = 0;
  asm volatile("xgetbv" : "=a"(low) : "c"(0) : "edx");
  return low;
}

Features features() {
  constexpr std::uint32_t zmm_state = 0xe0;
  Features found{.saves_zmm = (saved_registers() & zmm_state) == zmm_state};
  std::uint32_t eax = 0;
  std::uint32_t ecx = 0;
  __get_cpuid_count(7, 0, &eax, &found.ebx, &ecx, &found.edx);
  return found;
}

std::string vendor() {
  std::array<std::uint32_t, 4> words{};
  __get_cpuid(0, &words[3], words.data(), &words[2], &words[1]);
  return {reinterpret_cast<const char*>(words.data()), 12};
}

struct Segment {
  std::uintptr_t address;  // where it is loaded
  bool is_code;
  Bytes bytes;
  std::shared_ptr<const Bytes> file;
};
using Segments = std::vector<Segment>;

// The constant segments of the file that Troth is linked into, and of the program if that is another.
Segments own_segments() {
  std::vector<dl_phdr_info> files;
  dl_iterate_phdr(
      [](dl_phdr_info* file, std::size_t, void* state) {
        auto& found = *static_cast<std::vector<dl_phdr_info>*>(state);
        const auto here = reinterpret_cast<std::uintptr_t>(&saved_registers) - file->dlpi_addr;
        const auto has_troth = [here](const auto& each) { return here - each.p_vaddr < each.p_filesz; };
        if (found.empty() || std::ranges::any_of(std::span(file->dlpi_phdr, file->dlpi_phnum), has_troth))
          found.push_back(*file);
        return 0;
      },
      &files);
  Segments segments;
  for (const dl_phdr_info& loaded : files) {
    const auto file = file_of(loaded);
    for (const auto& each : std::span(loaded.dlpi_phdr, loaded.dlpi_phnum)) {
      if (each.p_type != PT_LOAD || (each.p_flags & (PF_R | PF_W)) != PF_R) continue;
      const std::uintptr_t address = loaded.dlpi_addr + each.p_vaddr;
      const Bytes bytes = file != nullptr ? file->subspan(each.p_offset, each.p_filesz)
                                          : Bytes(reinterpret_cast<const std::byte*>(address), each.p_filesz);
      segments.push_back({address, (each.p_flags & PF_X) != 0, bytes, file});
    }
  }
  return segments;
}

// Four bytes of the program that end at `address`, and the two around them.
struct Window {
  std::uintptr_t address;
  std::array<std::uint8_t, 6> bytes;

  std::uint8_t operator[](int offset) const { return bytes.at(4 + offset); }
  template <class Function>
  bool is_in(Function* function, std::uintptr_t size) const {
    return address - reinterpret_cast<std::uintptr_t>(function) < size;
  }
};

// Goes towards the next `wanted` in large steps, and stops at `limit` or before.
[[gnu::no_sanitize_address]] const volatile std::uint8_t* skip_to(std::uint8_t wanted,
                                                                  const volatile std::uint8_t* at,
                                                                  const volatile std::uint8_t* limit) {
  for (; limit - at >= 16; at += 16) {
    const __m128i bytes = *reinterpret_cast<const volatile __m128i_u*>(at);
    if (const int found = _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(static_cast<char>(wanted)))))
      return at + std::countr_zero(static_cast<unsigned>(found));
  }
  return at;
}

// Whether accept() takes any window whose byte 0 is `last`.
[[gnu::no_sanitize_address]] bool occurs(const Segments& program, bool only_code, std::uint8_t last,
                                         bool (*accept)(const Window&)) {
  for (const Segment& segment : program) {
    if (only_code && !segment.is_code) continue;
    const auto* const begin = reinterpret_cast<const volatile std::uint8_t*>(segment.bytes.data());
    const auto* const end = begin + segment.bytes.size();
    for (const volatile std::uint8_t* at = begin + 4; at + 1 < end; ++at) {
      at = skip_to(last, at, end - 2);
      if (*at == last &&
          accept({segment.address + (at - begin), {at[-4], at[-3], at[-2], at[-1], last, at[1]}}))
        return true;
    }
  }
  return false;
}

// No code may use AVX-512 before it has run XGETBV, which is 0F 01 D0. Troth and OpenSSL run it too.
bool asks_for_instructions(const Segments& program) {
  return occurs(program, true, 0xd0, [](const Window& at) {
    // The same bytes are a sum that follows an operation with the constant 15.
    const bool is_constant = at[-4] == 0x83 || at[-4] == 0xc1 || at[-4] == 0x6b;
    return at[-1] == 0x01 && at[-2] == 0x0f && !is_constant && !at.is_in(&saved_registers, 96) &&
           !at.is_in(&OPENSSL_ia32_cpuid, 1024);
  });
}

[[gnu::noinline]] __m128 estimate(__m128 x) { return _mm_rcp_ps(_mm_rsqrt_ps(x)); }

// VRSQRT and VRCP between registers, after either length of prefix.
bool uses_estimates(const Segments& program) {
  const auto is_estimate = [](const Window& at) {
    const bool has_prefix = at[-2] == 0xc5 || (at[-3] == 0xc4 && (at[-2] & 0x5f) == 0x41);
    const bool is_packed = (at[-1] & 0x7b) == 0x78;
    // A scalar's bytes are too common, unless its two sources are one register, as compilers make them.
    const bool is_scalar = (at[-1] & 7) == 2 && (~at[-1] >> 3 & 7) == (at[1] & 7);
    return has_prefix && at[1] >= 0xc0 && at[1] != 0xff && (is_packed || is_scalar) &&
           !at.is_in(&estimate, 256);
  };
  return occurs(program, true, 0x52, is_estimate) || occurs(program, true, 0x53, is_estimate);
}

std::string sample_estimates() {
  std::vector<float> results(4096);
  for (std::size_t i = 0; i < results.size(); ++i)
    results[i] = _mm_cvtss_f32(estimate(_mm_set1_ps(1 + static_cast<float>(i) / 1365)));
  return fmt::format("{:016x}", XXH3_64bits(results.data(), results.size() * sizeof(float)));
}

std::string eigen_blocking(const Segments& program) {
  if (&eigen_cache_sizes == nullptr) return "";
  std::array<std::ptrdiff_t, 3> sizes = eigen_cache_sizes;
  if (sizes[0] == 0) {
    // Unless EIGEN_NO_CPUID is defined, it knows the vendor "AMDisbetter!", and will ask for the caches.
    // The letters are subtracted, or this test would hold them too.
    const bool asks = occurs(program, false, 't', [](const Window& at) {
      return at[0] - at[-3] == 't' - 's' && at[0] - at[-2] == 't' - 'b' && at[0] - at[-1] == 't' - 'e';
    });
    if (!asks) return "";
    sizes = {sysconf(_SC_LEVEL1_DCACHE_SIZE), sysconf(_SC_LEVEL2_CACHE_SIZE), sysconf(_SC_LEVEL3_CACHE_SIZE)};
  }
  return fmt::format(" eigen_caches={},{},{}", sizes[0], sizes[1], sizes[2]);
}

}  // namespace

std::string instruction_set() {
  constexpr std::uint32_t amx_tiles = 1U << 24;
  const Features found = features();
  const bool avx512 = found.saves_zmm && (found.ebx & bit_AVX512F) != 0;
  return fmt::format("{}{}/{}", avx512 ? "avx512" : "avx2", (found.edx & amx_tiles) != 0 ? "+amx" : "",
                     vendor());
}

bool runs_on_any_processor() { return secure_getenv("TROTH_ANY_PROCESSOR") != nullptr; }

std::string processor_fingerprint(bool libraries_dispatch) {
  if (runs_on_any_processor()) return "";
  const Segments program = own_segments();
  std::string words = eigen_blocking(program);
  if (libraries_dispatch || asks_for_instructions(program)) words += " instructions=" + instruction_set();
  if (libraries_dispatch || uses_estimates(program)) words += " estimates=" + sample_estimates();
  return words;
}

}  // namespace troth::runtime

bool troth::has_avx512() {
  constexpr std::uint32_t wanted = bit_AVX512F | bit_AVX512DQ | bit_AVX512VL;
  const runtime::Features found = runtime::features();
  return found.saves_zmm && (found.ebx & wanted) == wanted;
}
