#include "runtime/task/thread_locals.hpp"

#include <link.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <utility>
#include <vector>

namespace troth::runtime {
namespace {

// The loader's table for a thread. Entry 0 changes when the thread first uses a variable of a newly opened
// module, entry -1 is the length, and the others are the modules' blocks.
struct Entry {
  std::uintptr_t value;
  void* unused;
};

const Entry* table_of_thread() {
  const Entry* table = nullptr;
  asm volatile("mov %%fs:8, %0" : "=r"(table));
  return table;
}

std::uintptr_t thread_pointer() {
  std::uintptr_t pointer = 0;
  asm("mov %%fs:0, %0" : "=r"(pointer));
  return pointer;
}

struct Module {
  std::size_t number;
  std::uintptr_t bytes;
  std::uintptr_t block;  // 0 until this thread uses it
};

// What the C library leaves beside the program's variables, for opened libraries that ask for a fixed place.
constexpr std::uintptr_t spare_bytes = 4096;

struct Layout {
  std::uintptr_t generation = UINTPTR_MAX;
  std::uintptr_t fixed_bytes = 0;  // these lie just below the thread's pointer
  std::vector<Module> apart;
};

Layout find_layout() {
  Layout layout{.generation = table_of_thread()->value, .fixed_bytes = spare_bytes};
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* found) {
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_TLS) continue;
          static_cast<std::vector<Module>*>(found)->push_back(
              {object->dlpi_tls_modid, segment.p_memsz + segment.p_align,
               reinterpret_cast<std::uintptr_t>(object->dlpi_tls_data)});
        }
        return 0;
      },
      &layout.apart);
  std::ranges::sort(layout.apart, std::greater(), &Module::block);
  const std::vector<Module> modules = std::exchange(layout.apart, {});
  for (const Module& module : modules) {
    const std::uintptr_t depth = thread_pointer() - module.block;
    if (depth <= layout.fixed_bytes + module.bytes) {
      layout.fixed_bytes = depth + spare_bytes;
    } else {
      layout.apart.push_back(module);
    }
  }
  return layout;
}

bool points_into(std::span<const std::byte> memory, std::uintptr_t first, std::uintptr_t bytes) {
  std::uintptr_t found = 0;
  for (std::size_t offset = 0; offset + sizeof found <= memory.size(); offset += sizeof found) {
    std::uintptr_t word = 0;
    std::memcpy(&word, &memory[offset], sizeof word);
    found |= word - first <= bytes ? 1 : 0;
  }
  return found != 0;
}

}  // namespace

bool points_at_thread_local(std::span<const std::byte> memory) {
  thread_local Layout layout;
  if (layout.generation != table_of_thread()->value) layout = find_layout();
  const Entry* const table = table_of_thread();
  return points_into(memory, thread_pointer() - layout.fixed_bytes, layout.fixed_bytes) ||
         std::ranges::any_of(layout.apart, [&](const Module& module) {
           const std::uintptr_t block = module.number <= table[-1].value ? table[module.number].value : 0;
           return block != 0 && block != UINTPTR_MAX && points_into(memory, block, module.bytes);
         });
}

}  // namespace troth::runtime
