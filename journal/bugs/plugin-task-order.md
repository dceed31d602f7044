# Plug-ins that were opened in another order ran the wrong task

**Found by** a model trying faults that users of other systems report.

**How it showed.** Two machines listed one folder of plug-ins differently, and doubling 100 gave 300.

**Cause.** Kinds of task are numbered as their code is loaded. Machines were compared by their libraries, but not by the order.

**Fix.** Where tasks lie in more than one file, their order is part of what machines must agree on, so the job runs on those that do. A task of a library that is opened after `troth::run` has begun fails by name, since other nodes lack its code.

**Test.** `test_a_machine_that_numbers_its_tasks_otherwise_is_refused` in tests/process/test_process.py. Also the next test.

Numbering the kinds again in sorted order would keep every machine in use. It was not built: it must write into libraries that may have been closed, and a template that two plug-ins share is registered by whichever comes first, so the comparison would still be needed.

A model reviewing the fix found two more ways to the wrong task.

| Way | Cause | Fix | Test |
|---|---|---|---|
| Two plug-ins of one file name | The order named each by its file name, and only the last one's build was compared. | Every build is compared, and the order has each library's place among them. | `test_plugins_of_one_file_name_are_not_taken_for_each_other` |
| Two plug-ins with a task of one name | The loader gave both one kind: always under GCC, whose static members of templates are unique in a process, and with `RTLD_GLOBAL` under Clang. | The templates that call a task are hidden, so each library has its own. | `test_each_plugin_runs_its_own_task_of_a_name_that_another_has` in tests/linking/test_compilers.py |

**Cost.** A library that a task opens can no longer spawn a function by borrowing the program's kind for it. It fails by name, as for its own tasks.
