# A cut-off coordinator answered for deleted jobs

- **Found by** a model that checked a record of clients' requests under faults.
- **Showed as** `result` and `wait` printed a deleted job's result, `submit` printed the id of a job that did not exist, and `cancel` said that a running job had ended.
- **Cause.** An ended or accepted job was taken to be final and answered from memory, but deletion changes it.
- **Fix.** Every such answer, and every refusal of a submission, follows a read or write of the catalog that began after the request. A catalog in one file is exempt when it cannot write, since nobody else can coordinate.
- **Test.** tests/lives/test_cut_off.py.
- **Cost.** A read for each answer. With no majority, results are read only from stopped folders.
