# A `..` after a link led to another file or folder

- **Found by** a model trying other systems' bug reports on Troth.
- **Showed as** `job.send` giving a job the wrong file, and `troth up` founding a cluster where `status` did not look.
- **Cause.** `os.path.abspath` and `lexically_normal` drop `..` without looking at the disk.
- **Fix.** Python keeps the `..`. The command's `full_path` follows links up to the last `..`, and no further, since a keeper records its folder's path and a path with no `..` must stay as it was.
- **Test.** `PathTest` in tests/clients/test_passing_on.py, and tests/python/test_exactness.py.
- **Cost.** None.
