// The files from which the program and its libraries were loaded.
#pragma once

#include <link.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "runtime/domain/bytes.hpp"

namespace troth::runtime {

// Reading what is loaded would keep all of it resident, and its data may have changed, so this maps the file
// again. It is null if that file has been deleted or replaced.
[[nodiscard]] std::shared_ptr<const Bytes> file_of(const dl_phdr_info& loaded);

// Of the library's code and data, as they were before it was loaded. A library is read once while it is open.
[[nodiscard]] std::uint64_t hash_of_library(const dl_phdr_info& loaded);

// The same without loading it. It is 0 if the file is no library, and none if it cannot be read.
[[nodiscard]] std::optional<std::uint64_t> hash_of_library_file(const std::string& path);

// Call it when one may have been closed, since another build could be loaded in the same place.
void forget_closed_libraries();

}  // namespace troth::runtime
