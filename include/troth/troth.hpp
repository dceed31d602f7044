// Troth: tasks joined by set-once promises, on one machine or thousands. See docs/programs/api.md.
#pragma once

#include "troth/buffer.hpp"
#include "troth/error.hpp"
#include "troth/first_of.hpp"
#include "troth/future.hpp"
#include "troth/hints.hpp"
#include "troth/job.hpp"
#include "troth/loops.hpp"
#include "troth/mail.hpp"
#include "troth/memo.hpp"
#include "troth/prefetch.hpp"
#include "troth/processor.hpp"
#include "troth/promise.hpp"
#include "troth/spawn.hpp"
#include "troth/split.hpp"
#include "troth/task.hpp"
#include "troth/value_traits.hpp"
