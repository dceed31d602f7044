# Whatever links this is compiled with its fault points: see base/plant.hpp.
add_library(troth_plants STATIC plants.cpp)
target_compile_definitions(troth_plants PUBLIC TROTH_SIMULATED)

# The runtime's own sources, compiled again so that a simulated thread can stop at any atomic operation.
file(GLOB runtime CONFIGURE_DEPENDS ../runtime/domain/*.cpp ../runtime/promise/*.cpp ../runtime/store/*.cpp
  ../runtime/budget/*.cpp ../runtime/place/*.cpp ../runtime/task/*.cpp ../runtime/job/*.cpp ../runtime/checkpoint/*.cpp
  ../runtime/node/housekeeper.cpp ../runtime/node/poller.cpp ../runtime/node/worker_pool.cpp ../memory/*.cpp ../rma/*.cpp)
list(FILTER runtime EXCLUDE REGEX _disk.cpp$)
add_library(troth_preemptible STATIC ${runtime})
target_compile_options(troth_preemptible PUBLIC -include${CMAKE_CURRENT_SOURCE_DIR}/preemption.hpp)
target_link_libraries(troth_preemptible PUBLIC troth_plants)
set_target_properties(troth_preemptible PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
troth_batch(troth_preemptible)

add_library(troth_sim STATIC dispatcher.cpp keeper.cpp lingerers.cpp machine.cpp members.cpp monitor.cpp network.cpp options.cpp plain_verbs.cpp settings.cpp simulation.cpp
  post_office.cpp programs/dialogue.cpp
  storage.cpp sweep.cpp timeline.cpp programs/hot.cpp programs/random_plan.cpp programs/random_tasks.cpp programs/systems.cpp)
target_link_libraries(troth_sim PUBLIC troth_preemptible)
troth_batch(troth_sim EXCEPT programs/)

add_executable(troth-sim main.cpp)
target_link_libraries(troth-sim PRIVATE troth_sim)
