troth_test(bem_numerics_test SOURCES numerics_test.cpp LIBRARIES bem_numerics)
troth_test(bem_readers_test SOURCES readers_test.cpp LIBRARIES bem_files GTest::gmock)
# The references in these tests are Eigen's, which takes minutes to optimise and little time to run.
target_compile_options(bem_numerics_test PRIVATE -O1)

if(TROTH_FUZZ)
  get_target_property(sources bem_files SOURCES)
  add_executable(bem_readers_fuzz readers_fuzz.cpp ${sources})
  target_link_libraries(bem_readers_fuzz PRIVATE bem_settings)
  target_compile_options(bem_readers_fuzz PRIVATE -fsanitize=fuzzer,address,undefined -fno-sanitize-recover=all
                                                  -D_GLIBCXX_ASSERTIONS)
  target_link_options(bem_readers_fuzz PRIVATE -fsanitize=fuzzer,address,undefined)
endif()
