add_subdirectory(${PROJECT_SOURCE_DIR}/tools/chaos ${PROJECT_BINARY_DIR}/tools/chaos)

troth_python_test(chaos_checker checker_test.py)

function(chaos_test name)
  add_test(NAME ${name} COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/troth-chaos --parallel 3 ${ARGN})
  set_tests_properties(${name} PROPERTIES TIMEOUT 1800 PROCESSORS 2 COST ${ARGC}000 # the longest start first
                       SKIP_REGULAR_EXPRESSION "No network faults.* passed, 0 failed")
endfunction()

chaos_test(chaos_quick random:1-4 named_errors replay_differs input_lost clock_reader resumes:1-2 holder_dies_at_sync
           power_loss_when_done old_disk_must_not_vote minority broken_link full_disk copied_again silent_decay)

chaos_test(chaos_spread lanes unplaced watched)

chaos_test(chaos_groups groups_briefly:1-2)
chaos_test(chaos_hermits hermits_keep_work hermits_briefly:1-2)

chaos_test(chaos_giving_way notice hold preemption)
chaos_test(chaos_leaving notice_while_others_away notice_in_a_stall damage_before_a_move:1-2 replaced_under_a_hold:1-2)
chaos_test(chaos_early early_faults one_lane)
chaos_test(chaos_mail talks_briefly)
chaos_test(chaos_lingering long_tasks_and_losses)
chaos_test(chaos_young heir_lost power_cut_after_young_cuts loss_in_promotion given_up_in_young_cuts
           hold_in_repair)

chaos_test(chaos_damage garbled:2 input_decays program_decays checkpoints_decay second_cluster
           read_only_disk hung_disk:2 away_when_full lost_when_half_full long_coroutine bulky_storm)

# Runs that once found a fault.
#   random:21, random:53: a lone machine did not come back after a restart.
#   random:24: jobs between attempts waited for each other's machines.
#   forget:1: forgetting silent machines waited for them.
#   full_disk:5: an ended job left checkpoint files behind.
#   random:4, random:9: the harness left etcd running on a paused machine.
#   reused_id:1, reused_id:2: a deleted job's logs were shown as those of the next job with its id.
#   random:9202, random:9204: a node aborted when its last words did not fit on the disk.
#   places:104, places:110: a survivor took the places of the machine whose checkpoint it loaded, and left its own.
#   catalog_heals_in_job:1, hermits_cancelled:107: a node listened on the port of an etcd that was restarting.
#   delete_past_minority:1, hermits_cancelled:107: a coordinator that was cut off refused to delete an ended job.
#   delete_all_past_minority:1: `delete --all` took its list from such a coordinator, and left an ended job.
#   down_and_up:401: `wait` gave up on a keeper that was starting.
#   hermits:511, full_disks_in_handover:1: the catalog's copy on a full disk was given up for good.
#   catalog_decays:4: damage in etcd's logs was never repaired, and piled up until no majority was sound.
#   random:31119: a job was handed without end to the machine that had its checkpoint, and that it avoided.
#   doubt_before_removal:1, hermits_cancelled:107: a holder was removed just after `status` had called the catalog whole.
chaos_test(chaos_found random:21 random:24 random:53 forget:1 full_disk:5 random:4 random:9 reused_id:1-2
           random:9202 random:9204 places:104 places:110 catalog_heals_in_job:1 delete_past_minority:1
           hermits_cancelled:107 delete_all_past_minority:1 down_and_up:401 hermits:511
           full_disks_in_handover:1 catalog_decays:4 random:31119 doubt_before_removal:1)
