add_test(NAME sim_random COMMAND troth-sim random --seeds 1000 --jobs 2)
add_test(NAME sim_random_without_faults COMMAND troth-sim random --no-faults --seed 1001 --seeds 300 --jobs 2)
