// For a job that goes on from an earlier cluster's checkpoint. Only its nodes can tell what code it has.
#pragma once

#include <string>

namespace troth::launch {

// It is set for the nodes of such a job.
inline constexpr const char* resumed_variable = "TROTH_RESUMED";

// `troth run` then starts the job afresh, without those files.
inline constexpr const char* other_processors_error =
    "an earlier run emitted its files on processors that round differently";

// `files` names the program or libraries.
inline std::string changed_code_error(const std::string& files) {
  return "the name given to --resume has the checkpoint of a job whose code differs in " + files +
         ". To resume, put back the earlier code. To start afresh, give another name";
}

}  // namespace troth::launch
