# meshio on Debian 13 could not read solution.vtu

- **Found by** running the tests on Debian 13.
- **Cause.** meshio turns each raw appended array into base 64, joins them, and decodes from an array's start to the end of all. It counts on Python to stop at the first padding, and that Python goes on.
- **Fix.** Each array is in base 64 inside its own element. The reversed order, which worked around another fault of the same code, has gone.
- **Test.** `test_meshio_reads_every_field_of_a_sweep`. VTK 9.3, which is ParaView's reader, gave every field's bits too.
- **Cost.** The file is a third larger: 879 kB against 660 for 6,001 cells and eight fields. VTK read it in 12 ms against 2.

| Weighed, and not built | Why not |
|---|---|
| Raw arrays, lengthened until none needs padding | Their sizes would be false, and only readers that drop the excess would take them |
| Compression | meshio joins compressed raw arrays in the same way, and inline it costs more time than it is worth for doubles |
