// The catalog names a machine or an address that it lacks only in a sentence.
#pragma once

#include <algorithm>
#include <boost/tokenizer.hpp>
#include <string>

namespace troth::keeper {

[[nodiscard]] inline bool mentions(const std::string& sentence, const std::string& name) {
  const boost::tokenizer words(sentence, boost::char_separator<char>(" ,;`"));
  return std::find(words.begin(), words.end(), name) != words.end();
}

}  // namespace troth::keeper
