// Values in a driver's process, which has no domain and takes their memory from malloc.
#pragma once

#include "runtime/driver/wire.hpp"
#include "troth/detail/driver_calls.hpp"

namespace troth::runtime {

// Its tables are empty.
Parcel* new_own_parcel(const detail::ParcelShape& shape);
// For a Wire.
Parcel* new_own_parcel_with_buffers(const detail::ParcelShape& shape, std::span<const std::uint64_t> sizes);
[[nodiscard]] std::uint64_t fingerprint_of(Parcel& value, detail::Fingerprinter fingerprinter);

}  // namespace troth::runtime
