// Which compilers may compile a coroutine task.
//
// Every GCC up to 16 evaluates the co_await in `while (more && co_await next())` even when `more` is false,
// and those before 13 also destroy some temporaries twice. Clang before 16 has faults of its own. A library
// can see none of this, so it refuses them all. journal/tasks/coroutine-compilers.md has the survey.
//
// TROTH_SURVEY_COMPILER lifts the refusal, so that tests/programs/await can tell whether a new GCC is sound.
// It is not for programs, whose answers could then be wrong.
#pragma once

#ifdef __clang__
#define TROTH_COMPILER "Clang " __clang_version__
#else
#define TROTH_COMPILER "GCC " __VERSION__
#endif

namespace troth::detail {

#if (defined(__clang__) && __clang_major__ >= 16) || defined(TROTH_SURVEY_COMPILER)
inline constexpr bool sound_compiler = true;
#else
inline constexpr bool sound_compiler = false;
#endif

// A base of whatever only a coroutine instantiates.
template <class T>
struct NeedsSoundCompiler {
  static_assert(
      sound_compiler || sizeof(T*) == 0,
      "troth: this compiler, " TROTH_COMPILER
      ", miscompiles coroutines; compile with Clang 16 or later, as in CXX=clang++-16, or use plain tasks");
};

}  // namespace troth::detail

#undef TROTH_COMPILER
