#pragma once

namespace replay {

// The running task computes for this long.
void spend(double microseconds);
// The next buffer gets one word of real memory, whatever its size.
void hollow_next_buffer();
// An environment variable's value.
double setting(const char* name, double otherwise);

}  // namespace replay
