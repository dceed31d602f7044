# A result that fitted its disk once was made again without end

- **Found by:** a model testing the clients.
- **How it showed:** 600 MiB on disks of 1,000 MiB ran the job twelve times in 90 s.
- **Cause:** The keeper packed a second whole copy beside the node's files.
- **Fix:** It frees those as it reads them. If packing fails, the attempt was lost anyway.
- **Test:** tests/attempts/test_full_disk.py.
- **Cost:** Where holes cannot be punched, the largest file still needs its room twice.
