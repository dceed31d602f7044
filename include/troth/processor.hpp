// What the processor can do, for kernels that give the same bits either way.
#pragma once

namespace troth {

// Whether AVX-512 F, DQ and VL may be used. A program that asks the processor itself runs only on machines
// with the same instructions, since its results may depend on them. One that asks here runs on any.
[[nodiscard]] bool has_avx512();

}  // namespace troth
