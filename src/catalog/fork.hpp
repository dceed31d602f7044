// Two layouts are *forks* if neither comes from the other. That happens when every disk that founded an era
// had gone back, so that each side may have the only copy of some writes.
//
// A voter *stands against* a fork of its layout, unless the operator gave it up on that side, or it has no
// copy from its own, or it has found that its copy has nothing which that side lacks. It then does not follow
// that fork, however new. While voters of both sides stand against each other, neither side answers.
// Otherwise the older side, if it can, is handed over to an era past the newer.
#pragma once

#include "catalog/layout.hpp"

namespace troth::catalog {

// The origin of `layout` from which `other` went on in another way, or null.
[[nodiscard]] const Origin* parting_of(const Layout& layout, const Layout& other);

// The era after which they parted, as either of them has it. Null if they are no forks, or if an override
// decides between them.
[[nodiscard]] const Origin* fork_between(const Layout& one, const Layout& other);

// `view` is of a machine that follows `own`.
[[nodiscard]] bool stands_against(const View& view, const Layout& own, const Layout& other);

// Whether records of that digest, in a copy of `own`, have nothing that `other` did not go on from.
[[nodiscard]] bool adds_nothing(const std::string& digest, const Layout& own, const Layout& other);

// Adds `origin` to those of `layout`. A voter that returns from an era which this leaves out seems to be of a
// fork. It concedes once it has read its copy, which has only what the origin before had.
void add_origin(Layout& layout, Origin origin);

// Adds those that `layout` lacks. It keeps the latest, and none from before its origins.
void add_forgotten(Layout& layout, const Forgotten& machines);

}  // namespace troth::catalog
