troth_python_test(benchmarks bench_test.py)

set(graph ${CMAKE_CURRENT_BINARY_DIR}/tiny.graph)
troth_test(starpu_plan_test UNSANITIZED SOURCES plan_test.cpp)
target_include_directories(starpu_plan_test PRIVATE ${PROJECT_SOURCE_DIR}/apps)
target_compile_definitions(starpu_plan_test PRIVATE GRAPH_FILE="${graph}")
add_test(NAME starpu_graph COMMAND troth-hlu-check --profile tiny --binary-graph ${graph})
set_tests_properties(starpu_graph PROPERTIES FIXTURES_SETUP graph)
set_tests_properties(starpu_plan_test PROPERTIES FIXTURES_REQUIRED graph)
