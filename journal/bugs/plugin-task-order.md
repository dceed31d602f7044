# Plug-ins that were opened in another order ran the wrong task

**Found by** a model trying faults that users of other systems report.

**How it showed.** Two machines listed one folder of plug-ins differently, and doubling 100 gave 300.

**Cause.** Kinds of task are numbered as their code is loaded. Machines were compared by their libraries, but not by the order.

**Fix.** Where tasks lie in more than one file, their order is part of what machines must agree on, so the job runs on those that do. A task of a library that is opened after `troth::run` has begun fails by name, since other nodes lack its code.

**Test.** `test_a_machine_that_numbers_its_tasks_otherwise_is_refused` in tests/process/test_process.py. Also the next test.

Numbering the kinds again in sorted order would keep every machine in use. It was not built: it must write into libraries that may have been closed, and a template that two plug-ins share is registered by whichever comes first, so the comparison would still be needed.
