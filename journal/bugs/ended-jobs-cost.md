# Ended jobs cost every keeper, and every write

Open. Admitted by the manual, and shown by tests/open/test_coordinator.py: on one machine a small job wrote 27 kB, and 20 MB once twenty ended jobs with 100 kB of arguments were kept.
A catalog in files is written whole at each change, and every coordinator reads all records. The cure is a log for that catalog and ended records that stay on the disk. No attempt was made.
