# `troth drive` cut its program short, and mistook what had died under Slurm

- **Found by** two models that tested the clients and Slurm.
- **How it showed.** A program that took 4 s to save its work at Ctrl-C was killed after 2. Under `srun`, the drain of the first node's keeper ended the run, the death of that node held the allocation to its limit, and `MPI_Init` never returned. A failed job's files were written again at the end, over a later job's.
- **Cause.** `drive` could not tell whether the program had had a signal too. One note stood for a keeper's leaving and for its task's death. Only `run` cancelled an allocation. The program had the step's variables, so MPI waited for tasks that were keepers.
- **Fix.** A child in the same process group shows whether a signal was for all, and any other is passed on as it is. A keeper's leaving has a note of its own. `run` and `drive` share their ending. The program is given no variables of the step. Each link notes what it has delivered.
- **Test.** `driver_process_Drive`, `launching_slurm_Driver`.
- **Cost.** One more process. A signal to `drive` alone reaches the program up to half a second late, and a program that ignores it is no longer stopped.
