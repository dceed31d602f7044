# Tables with one reading

**The problem.** `troth-bem` guessed a table's separator from its first row, and let lists of words settle the rest. Each list leaked one step from a form that it
knew: `Average` was refused and `Avg` became a sounding, `Depth` beat `Depth after tide correction`, `4,500.25` under `Pressure,Pa` made two loads, and a receiver named `#2` was a comment.

| Option | Verdict |
|---|---|
| Longer lists | Two rounds of that gave these four faults. |
| One dialect, and options for every file whose header is not `x,y,z` | Safe and short, but almost every real file would need options, and a row of sums would still pass. Not built. |
| Split the file in all twelve dialects, keep the soundest, and ask if they differ | Chosen. |

**How readings are ranked.** First by columns of text that another separator would split, and then by rows of another width and cells of another kind than their column's.
Counting the digits that each reading explains was dropped on paper: it reads the label and load `st 1,7` as 1.7.

**Summaries** are told by arithmetic. A maximum is also the last corner of any flat grid, so extremes count only near an end and under a label unlike the neighbour's.
The first version let each cell be any of sum, mean and count. Then three named receivers at x = 100, 200 and 300 and one depth were a question, and so was an even load.
A mixture now needs four rows, and a mean needs rows that vary. A summary by another formula, labelled among labels, cannot be told from a point.

**What it costs.**

| | 4e8ca06 | Now |
|---|---|---|
| Reading a million soundings, CPU seconds, one run on a loaded machine | 0.12 | 0.60 |
| `re,im` over rows of only whole numbers | Two columns | Asks. The bytes are those of `Potential,V` over `30,12`. |
| `Depth` beside `Depth Error` | The first | Asks |
| −999.25 among shallow heights | A hole | Asks |

**Words that stay.** The names of axes, units, parts and row labels are the header's vocabulary. The checks of titles for units, and of loads for phases, only ever stop a run.
Without them every file with a title would need `--units`, or one in feet would be read in metres.

## A second look

188 files in the forms of pandas, R, spreadsheets and GIS tools were solved, and compared bit for bit with a clean file's solution.

| Found | Rule now |
|---|---|
| A first point with a longer note, another separator or units passed for a title. Five such files that 4e8ca06 refused lost rows. | A title over points that has three numbers in a row is a question. |
| Quartiles, trimmed means and centres were points, among labels such as `S1` or dates | A row at an end whose label breaks the others' form is a question, whatever its numbers. |
| Station numbers, and the `X` that R leaves, were loads | Any load that rises by ones is a question. Under eight rows, only a first column from 0 or 1 is. |
| `Survey,2024,,` was the first row. A reading with decimal commas, and none in the file, put out the right one. | A row of points needs two numbers. Such a reading puts out no other. |

Asking about every row after a gap was dropped, since blank lines part ordinary files into blocks. So was asking about every empty cell in a last row, since measurements go missing.
The arithmetic could not go: it is all that tells `Mean` from a station among names. Its price is that an array whose last receiver is its centre is a question.

A million soundings took 0.53 and 0.66 user seconds in two runs, and 0.22 and 0.31 once a settled dialect was no longer tried on the whole file and each number was parsed once. 4e8ca06 took 0.17 and 0.15. The two changes were not timed apart.

## The default of `--max-quadrature-error`

It passes 10% at a tolerance of 1e-4. Tying it to the tolerance would refuse every surface tried, since the tolerance bounds only the error of the algebra. The default stays, and solver.md says so beside `--tolerance`.

| Surface | `error` | `quadrature_error` |
|---|---|---|
| A grid of 40 by 40, Laplace | 8.7e-6 | 6.5e-4 |
| The same at 40 Hz, about five cells to a wavelength | 7.2e-6 | 2.9e-2 |
| Graded soundings | 2.2e-5 | 1.1e-3 |
| A sphere of 512 cells at 600 Hz, and at 750 Hz, near a resonance | 1.8e-8, 1.9e-8 | 6.8e-3, 6.3e-2 |

## Rows with no label

An unlabelled row of maxima passed for a point, because the last corner of a flat grid is one too. Asking about both would give every flat grid an option.
So such a row is a question unless three other points make a rectangle with it. Extremes must then match in full: with rounding, the `1` that ends a line of `0.8`, `0.9` is their maximum.
A first row of `1,2,3` is a question, as `0,1,2` was. What is left has the very bytes of data, and is stated among the conditions in docs/cluster/guarantees.md.

## The formats and the result line in 0.4.0

| Format | What is read |
|---|---|
| Gmsh 2.2 and 4.1, text or binary | Triangles and quadrangles of order 1 or 2, by their corners and in the file's order. A quadrangle gives two cells. Other elements, repeated faces and faces between partitions are skipped. |
| ESRI ASCII grid | Two triangles between each four heights, row by row from the north-west. It may have corner or centre origins, `cellsize` or `dx` and `dy`, and a `NODATA_value`. |
| XYZ | Three columns, or those that a header names as x, y and z, or easting, lon, depth and the like. A row of units may follow. The cells are the Delaunay triangles, less slivers along the edge, and span any gap that has no no-data points. A duplicate point is an error. |
| Right-hand sides, as `.npy` or CSV | A row for each cell, or for each point, in which case a cell takes the mean of its corners. Numbers may be whole, real or complex. In CSV that is `1+2j`, or two columns such as `Re(p)` and `Im(p)`. Row labels as pandas and R write them are skipped, but numbered ones must be in order, and Gmsh's tags in the mesh file's order. |

A cell's size is the root of its area, or half its longest side if that is more. The 1/r part is integrated exactly near a triangle. Further off, and on the built-in seafloor, a cell acts from its centre.

The result is one line. Its `digest` is the XXH3 of `solution.npy`, its [errors](../../apps/bem/README.md) are the worst of all solutions, and its sizes are those of the first system's factors, if `hlu` solved it.
`from_splits` counts blocks whose parent passed `--max-rank` or a quarter of its rows. `method` is the one that gave the solution, or `both` in a sweep.

    residual=3.29e-08 digest=23272425bacd5c3a unknowns=131072 systems=1 factor_bytes=598457856 blocks=19714 from_splits=16 largest_rank=51 error=1.7e-05 corrections=1 method=hlu
