# Above 65,536 cells, the check shared the factors' method

**Found by** the model that mended the [sampled proofs](solver-sampled-proof.md), which left this case for its cost.

**How it could show.** `troth-bem` found a large system's residual by cross approximation, as it makes the factors. An entry that both miss would leave `error` too low.
We first tried 815 spheres of 1e-2 and 1e-5 m over cells of 100 m, at three tolerances, and every solution was 1,000 times inside its `error`.
A cross goes to the row that fits worst, so it finds any cell that stands out. The mesh that shows the fault has cells that do not: each lies on the axis of a ring, and sees all of the facing ring alike.
Only the entry between two of them is wrong. With 32 such rings, 180993d5 accepts a solution that is 3.3e-3 off at a tolerance of 1e-5. Two large rings did not show it, since products cut the matrix into 32 before they compress.

**Fix.** Every residual reads every entry, at any size. The second way is deleted. Finer factors of a mesh now read every entry too.

**Test.** `Rings` in `trust_test.py`.

**Cost.** The check grows as N². `--seafloor 262144` took 106 s of CPU against 26, in one pair on a busy host. By that, two million cells take about 5,000 s more.
