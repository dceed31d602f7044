# Three open bugs of tight budgets

**Found by** models that measured or read the code. A model mending memory then showed each in the simulator. No fix was tried, since each is on the path of every task or value.
The tests are in tests/open/test_simulated.py.

| How it shows | Control | Cause |
|---|---|---|
| Eight readers each pin a twelfth of the budget and then want half of it, and the job fails. They are coroutines, or tasks of a job that has yet to evict. | Two workers fit. | Nothing is known of a function before its first task, and a started task cannot let go of its inputs. To run all first tasks singly would slow jobs that fit. |
| On 40 machines that each read 24 values of 2 MiB in 16 MiB, one sends over 16 copies of a value. | In 512 MiB none does. | A relay with no room sends its children to its parent. If they waited for it, they could wait for room that only their own progress frees. |
| The H-LU with 16,384 unknowns on 4 machines of 4 cores and 32 MiB keeps 31% of them busy, even with a disk of 100 GB/s. | In 64 MiB it keeps 90%. | Not known. In 20 MiB it reads six times as much back and keeps 57% busy, so it probably holds producers back for too long before it evicts. |

Those shares are simulated, with one seed each.

The job whose [coordinator got a hundredth of a core](../scale/large-crews.md#stand-ins) was not run again. It needs 300 stand-in machines, and has no test.
