troth_test(logical_machines_test SOURCES logical_machines_test.cpp LIBRARIES troth::troth)
troth_test(queues_test SOURCES queues_test.cpp LIBRARIES troth::troth troth_memory)
troth_test(machine_choice_test SOURCES machine_choice_test.cpp LIBRARIES troth::troth)
troth_test(spin_brake_test SOURCES spin_brake_test.cpp LIBRARIES troth::troth)
