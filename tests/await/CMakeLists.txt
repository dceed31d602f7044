# await_test(NAME LEVEL SEED COUNT VERDICT [OPTION...]): random coroutines at that level of optimisation.
function(await_test name level seed count verdict)
  add_custom_command(OUTPUT ${name}.cpp DEPENDS generate.py COMMAND ${Python3_EXECUTABLE} -B
                     ${CMAKE_CURRENT_SOURCE_DIR}/generate.py ${name}.cpp --seed ${seed} --count ${count} ${ARGN})
  add_executable(${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(${name} PRIVATE troth::troth)
  target_include_directories(${name} PRIVATE .)
  target_compile_options(${name} PRIVATE ${level} -g0 -w)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_test(NAME ${name} COMMAND ${name})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT TROTH_WORKERS=1 TIMEOUT 120 PASS_REGULAR_EXPRESSION ${verdict})
endfunction()

set(TROTH_AWAIT_SEED 1 CACHE STRING "The seed of the random coroutines in tests/await")
set(agree "^150 cases agree\n$")
if(TROTH_HAS_COROUTINES)
  await_test(await_O0 -O0 ${TROTH_AWAIT_SEED} 150 ${agree})
  await_test(await_O2 -O2 ${TROTH_AWAIT_SEED} 150 ${agree})
  troth_sanitize(await_O0 await_O0)

  add_executable(await_moving moving.cpp)
  target_link_libraries(await_moving PRIVATE troth::troth)
  set_target_properties(await_moving PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_test(NAME await_moving COMMAND await_moving)
  set_tests_properties(await_moving PROPERTIES ENVIRONMENT TROTH_WORKERS=4 TIMEOUT 120)
elseif(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 13)
  # GCC orders the steps of an expression's awaits differently from Clang, and the runtime must be right either way.
  add_compile_definitions(TROTH_SURVEY_COMPILER)
  await_test(await_O0 -O0 ${TROTH_AWAIT_SEED} 150 ${agree} --unsequenced)
  await_test(await_O2 -O2 ${TROTH_AWAIT_SEED} 60 "^60 cases agree" --unsequenced)
  # Once this fails, survey that GCC and let it through include/troth/detail/compiler.hpp.
  await_test(await_gcc_still_miscompiles -O0 1 60 "evaluated the wrong operands")
endif()
