# A temporary Python cluster's results

The manual has always said that the folder goes with its results, and programs rely on that for their disks. At first that was left as it was.

But a script that waited a day for a job, and then died of a misspelt name before `save`, lost the result without ever choosing to. Now a program that dies of an exception keeps
the results, as one that is killed does, and says where they are. The test is `test_its_results_outlast_a_program_that_dies_of_an_exception` in tests/python/test_settling.py.
A model testing that saw the unwinding itself drop the last reference, before anything shows the exception. So a dropped cluster now goes 2 s later, or at exit, unless the program has fetched all its results.

A program that ends in good order, or drops its last reference, still deletes them: that is its `troth delete`. To keep each result whose files were never read would fill `TMPDIR` for every program that wants only the text.
