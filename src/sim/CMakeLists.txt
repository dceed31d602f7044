add_library(troth_sim STATIC keeper.cpp machine.cpp monitor.cpp network.cpp settings.cpp simulation.cpp storage.cpp
  sweep.cpp timeline.cpp programs/hot.cpp programs/random_plan.cpp programs/random_tasks.cpp)
target_link_libraries(troth_sim PUBLIC troth troth_net troth_memory)

add_executable(troth-sim main.cpp)
target_link_libraries(troth-sim PRIVATE troth_sim)
