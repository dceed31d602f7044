// Every call from a driver's templates into the runtime. None knows a type, so another language can use them.
#pragma once

#include "troth/detail/codec.hpp"

namespace troth::detail {

struct ParcelRelease {
  void operator()(Parcel* parcel) const noexcept;
};
using OwnedParcel = std::unique_ptr<Parcel, ParcelRelease>;

// Hashes a value, so that a rerun can be compared with it. Null stands for a hash of all its bytes.
using Fingerprinter = std::uint64_t (*)(Parcel&);

void open_driver(int argc, char** argv);
void finish_driver();
void close_driver() noexcept;
Cell* call(std::uint32_t kind, OwnedParcel arguments, const hints& wishes, SourceLine where);
// Throws the value's error, if it is one.
OwnedParcel fetch(Cell* cell, Fingerprinter fingerprinter);
// Leaves out the padding of the parcel that `encode_again` makes.
std::uint64_t fingerprint_without_padding(Parcel& value, Parcel* (*encode_again)(Parcel&));

template <class T>
concept HasPaddedElements = !is_dense<typename T::value_type>();

struct MayHavePadding {
  template <class T>
  static constexpr bool passes = AsBytes<T> || is_a<T, any> || requires {
    requires is_a<T, buffer> || is_span<T>;
    requires HasPaddedElements<T>;
  };
};

template <class T>
constexpr Fingerprinter fingerprinter() {
  if constexpr (holds<MayHavePadding, T>) {
    return [](Parcel& value) {
      return fingerprint_without_padding(
          value, [](Parcel& same) { return detail::encode_value(decode_value<T>(same), true); });
    };
  } else {
    return nullptr;
  }
}

}  // namespace troth::detail
