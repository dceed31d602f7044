# A machine retired with a result's last copy, which no other could take

- **Found by** a model testing the operator's tools, by reading.
- **Cause.** After a restore, the record may name the wrong holders. A leaver counted as a possible holder only until one try had ended, even if that try had failed for another reason, such as full disks.
- **Fix.** It counts until a try has asked it and found no copy.
- **Test.** `test_a_result_that_no_other_machine_can_take_keeps_one_that_no_record_names`.
- **Cost.** While a file is missing and no machine can take a copy, none can leave.
