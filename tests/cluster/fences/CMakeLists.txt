troth_test(turn_test UNSANITIZED SOURCES turn_test.cpp LIBRARIES troth_keeper)
troth_test(timeline_test UNSANITIZED SOURCES timeline_test.cpp LIBRARIES troth_keeper)

add_executable(envoy envoy.cpp)
target_link_libraries(envoy PRIVATE troth::troth ${CMAKE_DL_LIBS})
add_library(held_folder MODULE held_folder.cpp)
add_executable(herald herald.cpp)
target_link_libraries(herald PRIVATE troth::troth)
add_executable(dealer dealer.cpp)
target_link_libraries(dealer PRIVATE troth::troth)
set_target_properties(envoy herald dealer held_folder PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(suite IN ITEMS late_requests deliveries audits pasts retries earlier_releases indexes)
  troth_cluster_test(fences_${suite} -m unittest -v test_${suite})
endforeach()
troth_cluster_test(fences_lost_mail test_lost_mail.py)
foreach(catalog IN ITEMS Site File Mirror Etcd RunningKeepers)
  troth_cluster_test(fences_timelines_${catalog} test_timelines.py ${catalog}Test)
endforeach()
# Its test of many held jobs takes minutes, and is run by hand.
troth_cluster_test(fences_long_lists -m unittest -v test_long_lists -k frame)
