troth_test(bem_numerics_test SOURCES numerics_test.cpp triangle_test.cpp LIBRARIES bem_numerics UNSANITIZED)
troth_test(bem_readers_test SOURCES readers_test.cpp free_text_test.cpp tables_test.cpp LIBRARIES bem_files GTest::gmock)
# The references in these tests are Eigen's, which takes minutes to optimise and little time to run.
target_compile_options(bem_numerics_test PRIVATE -O1)

# Debian's interpreter has Debian's numpy and meshio, which another Python on the PATH may not.
find_program(BEM_PYTHON python3 HINTS /usr/bin)
set(solver_groups Accuracy Surfaces Files Refusals Memory Reproducibility)
set(trust_groups Entries Resonance Range Drawn Rings)
foreach(file solver trust)
  foreach(group IN LISTS ${file}_groups)
    string(TOLOWER ${group} name)
    add_test(NAME bem_${name} COMMAND ${BEM_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/${file}_test.py
                                      ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${group})
    set_tests_properties(bem_${name} PROPERTIES ENVIRONMENT OPENBLAS_NUM_THREADS=1)
  endforeach()
endforeach()
troth_cluster_test(bem_faults -m unittest test_faults)
troth_cluster_test(bem_served -m unittest test_served)
troth_cluster_test(bem_advice -m unittest test_advice)
