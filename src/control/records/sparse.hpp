// Most fields of a record have their defaults, and its reader fills those in. It need not parse them too.
#pragma once

#include "control/records/basics.hpp"

namespace troth::keeper {

template <class Record>
Json sparse(const Record& record) {
  static const Json defaults = Record();
  Json fields = record;
  for (const auto& [key, value] : defaults.items()) {
    if (fields.at(key) == value) fields.erase(key);
  }
  return fields;
}

}  // namespace troth::keeper
