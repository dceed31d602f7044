#pragma once

#include <stdexcept>

namespace troth {

// What a reader of a failed promise catches, and what misuse of the API throws.
class error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace troth
