#include "runtime/guest/libraries.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gnu/libc-version.h>
#include <link.h>
#include <sys/auxv.h>
#include <unwind.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <set>

#include "base/environment.hpp"
#include "launch/launch.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/guest/library_requests.hpp"
#include "runtime/guest/loaded_files.hpp"
#include "runtime/guest/processor.hpp"

// Each is null unless the program has that library.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] void openblas_set_num_threads(int count);
[[gnu::weak]] void MKL_Set_Num_Threads(int count);
[[gnu::weak]] void bli_thread_set_num_threads(std::int64_t count);
[[gnu::weak]] void omp_set_num_threads(int count);
[[gnu::weak]] int openblas_get_num_threads();  // no more than it has cores, whatever it was asked
[[gnu::weak]] const char* openblas_get_corename();
// A library with integers of 32 bits reads the low half of each of these.
[[gnu::weak]] void dgemm_(const char*, const char*, const std::int64_t*, const std::int64_t*,
                          const std::int64_t*, const double*, const double*, const std::int64_t*,
                          const double*, const std::int64_t*, const double*, double*, const std::int64_t*,
                          std::size_t, std::size_t);
}
// NOLINTEND(readability-identifier-naming)

namespace troth::runtime {
namespace {

bool openmp_is_limited = false;

// A library's threads may be reading the environment already, and setenv() would free the array under them.
void add_thread_counts() {
  static auto* const entries = new std::vector<char*>;
  for (char** each = environ; each != nullptr && *each != nullptr; ++each) entries->push_back(*each);
  for (const std::string name : launch::thread_count_variables) {
    if (variable(name) == nullptr) entries->push_back(strdup((name + "=1").c_str()));
  }
  entries->push_back(nullptr);
  std::atomic_ref(environ).store(entries->data());
}

// Shared libraries have read the environment by now, so they are told directly. The variables are for those
// that are loaded later, and for the programs that tasks start.
// NOLINTBEGIN(concurrency-mt-unsafe): this runs before main()
[[gnu::constructor(101)]] void limit_library_threads() {
  const auto unset = [](const char* name) { return variable(name) == nullptr; };
  // A static OpenBLAS has yet to start, and then has no threads and must not be told anything.
  if (unset("OPENBLAS_NUM_THREADS") && openblas_set_num_threads != nullptr && openblas_get_num_threads() > 1)
    openblas_set_num_threads(1);
  if (unset("MKL_NUM_THREADS") && MKL_Set_Num_Threads != nullptr) MKL_Set_Num_Threads(1);
  if (unset("BLIS_NUM_THREADS") && bli_thread_set_num_threads != nullptr) bli_thread_set_num_threads(1);
  openmp_is_limited = unset("OMP_NUM_THREADS");
  add_thread_counts();
  limit_openmp_threads();
}
// NOLINTEND(concurrency-mt-unsafe)

// Shared libraries ask how many threads to use before any of the program's code can set that.
char* variable_or_default(std::string_view name) {
  static std::array<char, 2> one{"1"};
  char* const value = variable(name);
  return value == nullptr && std::ranges::count(launch::thread_count_variables, name) != 0 ? one.data()
                                                                                           : value;
}

// The program has its own unwinder, and shared libraries use the system's. Each aborts if it meets the
// other's exception before it has walked a stack itself.
[[gnu::constructor(101)]] void prepare_unwinders() {
  _Unwind_Backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
  void* frame = nullptr;
  backtrace(&frame, 1);
}

std::string hash_of(const std::vector<double>& numbers) {
  return fmt::format("{:016x}", XXH3_64bits(numbers.data(), numbers.size() * sizeof(double)));
}

// The C library picks among variants by processor, and they differ in under one result in a thousand.
std::string sample_maths() {
  constexpr int samples = 4000;
  std::vector<double> results;
  for (int i = 1; i <= samples; ++i) {
    const double x = i * 0.0123456789;
    const auto single = static_cast<float>(x);
    results.insert(results.end(), {std::sin(x), std::cos(x), std::tan(x), std::exp(x), std::log(x),
                                   std::pow(x, 1.7), std::atan(x), std::sin(single), std::exp(single)});
  }
  return hash_of(results);
}

// The sums are long enough to be cut into blocks, whose size some libraries take from the caches.
std::string sample_blas() {
  constexpr std::int64_t side = 40;
  constexpr std::int64_t depth = 1100;
  std::vector<double> factor(side * depth);
  for (std::size_t i = 0; i < factor.size(); ++i) factor[i] = 1.0 / static_cast<double>(i % 997 + 1) - 0.01;
  std::vector<double> product(side * side);
  const double one = 1;
  dgemm_("N", "N", &side, &side, &depth, &one, factor.data(), &side, factor.data(), &depth, &one,
         product.data(), &side, 1, 1);
  return hash_of(product);
}

bool is_one_of(std::string_view name, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return name.starts_with(prefix); });
}

// These are updated often, and compute nothing that rounds, apart from what sample_maths() covers.
bool is_plumbing(std::string_view name) {
  return is_one_of(name, {"linux-vdso", "ld-", "libc.", "libm.", "libdl.", "librt.", "libpthread.",
                          "libgcc_s.", "libstdc++.", "libc++", "libatomic.", "libssl.", "libcrypto.",
                          "libfmt.", "libxxhash.", "libnss_", "libresolv.", "libjemalloc.", "libtcmalloc"});
}

struct Library {
  std::filesystem::path path;
  std::uint64_t hash;
  std::uintptr_t address;

  std::string name() const { return path.filename(); }
};

// Those that were loaded whenever main() closed one. It may have kept what they computed.
struct EarlyLibraries {
  std::mutex lock;
  std::set<std::tuple<std::string, std::uint64_t, std::filesystem::path>> all;
};
// It is never destroyed, since libraries are also closed as the process exits.
EarlyLibraries& early_libraries() {
  static auto* const early = new EarlyLibraries;
  return *early;
}

// By name, and those of one name by their contents, so the order is the same on machines that agree.
std::vector<Library> loaded_libraries() {
  std::vector<Library> libraries;
  dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t, void* found) {
        const std::filesystem::path path(library->dlpi_name);
        if (!path.empty() && !is_plumbing(path.filename().string()))
          static_cast<std::vector<Library>*>(found)->push_back(
              {path, hash_of_library(*library), library->dlpi_addr});
        return 0;
      },
      &libraries);
  std::ranges::sort(libraries, {},
                    [](const Library& each) { return std::tuple(each.name(), each.hash, each.path); });
  return libraries;
}

auto note_early_libraries() {
  const std::vector<Library> loaded = loaded_libraries();
  EarlyLibraries& early = early_libraries();
  const std::lock_guard hold(early.lock);
  for (const Library& each : loaded) early.all.emplace(each.name(), each.hash, each.path);
  return early.all;
}

bool has_fixed_kernels(const std::filesystem::path& path) {
  return path.parent_path().filename() == "gconv" ||
         is_one_of(path.filename().string(), {"libgomp.", "libgomp-", "libomp.", "libomp-", "libquadmath",
                                              "libz.", "libpcre", "libidn2.", "libunistring."});
}

// OpenBLAS names its kernels, and a user can pin them. What another library chooses cannot be seen.
bool is_part_of_openblas(std::string_view name) {
  // It brings gfortran's library, whose MATMUL chooses kernels too.
  return openblas_get_corename != nullptr &&
         (is_one_of(name, {"libopenblas", "libblas.", "libblas64.", "libcblas", "liblapack", "libtmglib"}) ||
          (name.starts_with("libgfortran") && !is_imported("_gfortran_matmul_")));
}

// What the C library and OpenSSL open for names and ciphers, and what that needs in turn. Their
// answers are facts about a site, or are fixed by a standard.
bool is_system_module(const std::filesystem::path& path) {
  return is_one_of(path.parent_path().filename().string(), {"ossl-modules", "engines-"}) ||
         is_one_of(
             path.filename().string(),
             {"libnsl.", "libtirpc.", "libcap.", "libselinux.", "libsystemd.", "libsss_", "libkrb5",
              "libk5crypto.", "libgssapi", "libcom_err.", "libkeyutils.", "libldap", "liblber", "libsasl2."});
}

struct Watch {
  std::mutex lock;
  std::uint64_t loads = 0;  // the loader's count, at the last look
  LibraryCopies seen;
  LibraryCopies at_start;

  void look() {
    std::uint64_t loads_now = 0;
    dl_iterate_phdr(
        [](dl_phdr_info* library, std::size_t, void* count) {
          *static_cast<std::uint64_t*>(count) = library->dlpi_adds;
          return 1;
        },
        &loads_now);
    if (std::exchange(loads, loads_now) == loads_now) return;
    dl_iterate_phdr(
        [](dl_phdr_info* library, std::size_t, void* found) {
          const std::filesystem::path path(library->dlpi_name);
          if (!is_watched_library(path)) return 0;
          std::string build = fmt::format("build {:016x}", hash_of_library(*library));
          if (!has_fixed_kernels(path) && !runs_on_any_processor())
            build += fmt::format(" on {}", instruction_set());
          static_cast<LibraryCopies*>(found)->emplace(path.string(), build);
          return 0;
        },
        &seen);
  }
};

// It is never destroyed, since libraries are also closed as the process exits.
std::atomic<Watch*> library_watch{nullptr};

}  // namespace

void watch_libraries() {
  if (library_watch.load() != nullptr) return;
  auto* const watch = new Watch;
  watch->look();
  watch->at_start = watch->seen;
  library_watch.store(watch);
  watch_library_requests();
}

LibraryCopies libraries_opened_since() {
  Watch* const watch = library_watch.load();
  if (watch == nullptr) return {};
  const std::lock_guard hold(watch->lock);
  watch->look();
  LibraryCopies opened = watch->seen;
  for (const auto& copy : watch->at_start) opened.erase(copy);
  return opened;
}

LibraryCopies libraries_at_start() {
  const Watch* const watch = library_watch.load();
  return watch != nullptr ? watch->at_start : LibraryCopies();
}

bool is_watched_library(const std::filesystem::path& path) {
  return path.has_filename() && !is_plumbing(path.filename().string()) && !is_system_module(path);
}

void limit_openmp_threads() {
  if (openmp_is_limited && omp_set_num_threads != nullptr) omp_set_num_threads(1);
}

std::vector<std::uintptr_t> library_addresses() {
  std::vector<std::uintptr_t> addresses;
  std::ranges::transform(loaded_libraries(), std::back_inserter(addresses), &Library::address);
  return addresses;
}

std::string library_fingerprint() {
  std::string words = fmt::format("glibc={} libm={}", gnu_get_libc_version(), sample_maths());
  if (openblas_get_corename != nullptr)
    words += fmt::format(" OPENBLAS_CORETYPE={} OPENBLAS_NUM_THREADS={}", openblas_get_corename(),
                         openblas_get_num_threads());
  if (dgemm_ != nullptr) words += " dgemm=" + sample_blas();
  bool may_dispatch = false;
  const std::vector<Library> loaded = loaded_libraries();
  std::set<std::uint64_t> closed;  // their names may have been temporary ones
  for (const auto& [name, hash, path] : note_early_libraries()) {
    if (std::ranges::count(loaded, std::pair(path, hash),
                           [](const Library& each) { return std::pair(each.path, each.hash); }) != 0) {
      words += fmt::format(" {}={:016x}", name, hash);
    } else {
      closed.insert(hash);
    }
    may_dispatch = may_dispatch || !(is_part_of_openblas(name) || has_fixed_kernels(path));
  }
  if (!closed.empty()) words += fmt::format(" closed-libraries={:016x}", fmt::join(closed, ","));
  return words + processor_fingerprint(may_dispatch);
}

}  // namespace troth::runtime

// A task may open a library, call it and close it between two checkpoints, and main() before the job begins.
// So it is noted before it goes.
extern "C" [[gnu::visibility("default")]] int dlclose(void* handle) noexcept {
  (void)troth::runtime::libraries_opened_since();
  if (troth::variable(troth::launch::launch_variable) != nullptr) troth::runtime::note_early_libraries();
  void* const next = dlsym(RTLD_NEXT, "dlclose");  // null in a program that is wholly static
  const int problem = next != nullptr ? reinterpret_cast<int (*)(void*)>(next)(handle) : 0;
  troth::runtime::forget_closed_libraries();
  return problem;
}

// They are weak, for a program that is wholly static or has its own.
extern "C" [[gnu::weak, gnu::visibility("default")]] char* getenv(const char* name) noexcept {
  return troth::runtime::variable_or_default(name);
}

extern "C" [[gnu::weak, gnu::visibility("default")]] char* secure_getenv(const char* name) noexcept {
  return getauxval(AT_SECURE) != 0 ? nullptr : troth::runtime::variable_or_default(name);
}
