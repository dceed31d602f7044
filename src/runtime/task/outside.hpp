// Where the API's calls go in a driver's process, which has no domain; see runtime/driver.
#pragma once

#include "troth/detail/calls.hpp"

namespace troth::runtime {

class Outside {
 public:
  virtual detail::Parcel* new_parcel(const detail::ParcelShape& shape) = 0;
  virtual void release(detail::Cell& cell) = 0;

 protected:
  ~Outside() = default;
};

// Null in any other process.
inline constinit Outside* outside = nullptr;

}  // namespace troth::runtime
