#pragma once

#include <stdexcept>

namespace troth {

// What a reader of a failed promise catches, and what misuse of the API throws.
class error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// An error for the program's user, such as a bad input. It reaches them as written, without the task's name.
class user_error : public error {
 public:
  using error::error;
};

}  // namespace troth
