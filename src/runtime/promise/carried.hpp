// The image of a value or of a task *carries* a few of the tiny values that it reaches. So a reader of a list
// or a tree does not attach for each link, and a task whose inputs were ready starts with no further trip.
//
// Only a value that no peer has yet heard of is carried. So each is in one image at most beside its own, and
// the reader cannot have it already.
#pragma once

#include <boost/container/static_vector.hpp>

#include "runtime/promise/dataflow.hpp"
#include "runtime/promise/directory.hpp"

namespace troth::runtime {

inline constexpr std::size_t most_carried = 15;

// The parcel that carries them keeps them alive, and its Shares go on over their handles.
using Carried = boost::container::static_vector<Parcel*, most_carried>;

// Directory::write_parcel(), and then values that are no newer than `epoch`.
Carried write_carrying(Directory& directory, ByteWriter& out, Parcel& parcel, const NamedBuffers& names,
                       Shares& shares, Peer to, Epoch epoch);
// For the parcel that Directory::read_parcel() has just given. Gives the values to their proxies, and returns
// how many there were.
std::size_t read_carried(Dataflow& flow, ByteReader& in, Parcel& parcel, Shares& shares,
                         std::uint32_t further = 0);

}  // namespace troth::runtime
