troth_test(sim_test UNSANITIZED SHARDS 10 LIBRARIES troth_sim
  SOURCES balance_test.cpp chain_test.cpp eviction_test.cpp groups_test.cpp helper_test.cpp in_place_test.cpp checkpoint_test.cpp loss_test.cpp memory_test.cpp network_test.cpp one_sided_test.cpp promise_test.cpp
    quiet_test.cpp rally_test.cpp replay_test.cpp resident_test.cpp room_test.cpp salvage_test.cpp simulator_test.cpp trips_test.cpp)
target_sources(sim_test PRIVATE dropping_test.cpp growth_test.cpp lingering_test.cpp long_task_test.cpp loop_test.cpp mail_test.cpp memo_test.cpp)
# One case takes as long as a whole shard, so it runs by itself.
set(largest Simulator.ReachesTwoThousandNodesOfSixtyFourWorkers)
foreach(shard RANGE 1 10)
  set_property(TEST sim_test_${shard} APPEND PROPERTY ENVIRONMENT GTEST_FILTER=-${largest})
endforeach()
add_test(NAME largest_simulation COMMAND sim_test --gtest_filter=${largest})
# It bounds its own steps when it ends. This limit is for a run that never does.
set_tests_properties(largest_simulation PROPERTIES TIMEOUT 1500 COST 1000)
troth_run_rarely(largest_simulation)
# The promise tests with every chain lowered, less one that counts packets and one that has no network.
add_test(NAME sim_plain_verbs COMMAND sim_test --gtest_filter=Promise*:Carried*:Subscribed*-*FewPackets*:*AWakerThat*)
set_tests_properties(sim_plain_verbs PROPERTIES TIMEOUT 600 ENVIRONMENT TROTH_TEST_PLAIN_VERBS=1)

target_sources(sim_test PRIVATE due_test.cpp foresight_test.cpp hot_test.cpp rest_test.cpp second_run_test.cpp steal_test.cpp stencil_test.cpp)

add_test(NAME sim_plants COMMAND ${Python3_EXECUTABLE} ${CMAKE_CURRENT_SOURCE_DIR}/check-plants)
set_tests_properties(sim_plants PROPERTIES TIMEOUT 900 PROCESSORS 4 ENVIRONMENT TROTH_BUILD=${PROJECT_BINARY_DIR})

# AddressSanitizer sees into every domain's heap here. ThreadSanitizer has nothing to see in one thread.
if(NOT TROTH_SANITIZE MATCHES thread)
  add_test(NAME sim_command COMMAND troth-sim random --seed 1001 --seeds 150 --jobs 6)
  troth_sanitize(sim_command troth-sim)
endif()
