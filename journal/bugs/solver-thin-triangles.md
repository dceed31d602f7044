# Thin triangles and far origins got wrong entries

**Found by** a model testing the solver against a dense operator of its own.

**How it showed.** A sounding 1e-5 m from another, in a survey of 1.5 km, gave `error=9.4e-09` and a solution 31 times its size off. Cells of 1 m in UTM coordinates missed a tolerance of 1e-12 by 230 times.

**Cause.** `around - length` lost the square of the aspect ratio in digits, and so did the solid angle. Centres were rounded to doubles, which is 1e-9 m at a northing of 6,650,000. Every check used the same entries.

**Fix.** `triangle.cpp` finds both terms from a cross product. What still cancels is the sum over the sides, by the aspect ratio itself, so a triangle past 8 gets long doubles and one past 16,384 gets 113 bits.
A centre is a sum of two doubles. The checks also solve for noise as large as the entries' rounding, and a solution that this moves past its tolerance is refused with the cell's number.

**What was not done.** Moving the mesh to its middle rounds its corners, which changes a thin cell's area, and does nothing for small bodies far apart. It would also break ties in the cluster tree otherwise, so that saved factors had the wrong order.
Instead, each entry uses only differences from its own cells, which is the same move made for each pair. `triangle_test.cpp` compares whole matrices and fields with 50 digits, at offsets of 100 to 1e15 cells.
The worst error is 2.1e-14, both where the meshes lie and once they are moved exactly to their middles.

**Wrong guesses.** The height over the plane, taken along the normal, still lost the square of the aspect ratio. The first noise left out the phases, and was ten times too low for a small body many wavelengths away.

**Saved factors** were known by their entries' bits. `former_entries.cpp` keeps the old formula only to recognise them, and new files are known by the triangles.

**Tests.** `triangle_test.cpp`, and `Entries` and `Drawn` in `trust_test.py`.

**Cost.** Digests of meshes change. A sphere of 20,480 cells that is stretched 20 times took 8.9 s for 3.2, in one run on four cores. Round, it took no longer. Each cell takes 24 bytes more.
