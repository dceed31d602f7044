# Above 65,536 cells, the check shared the factors' method

**Found by** the model that mended the [sampled proofs](solver-sampled-proof.md), which left this case for its cost.

**How it could show.** `troth-bem` found a large system's residual by cross approximation, as it makes the factors. An entry that both miss would leave `error` too low.
We have no such mesh. We tried 815 spheres of 1e-2 and 1e-5 m over cells of 100 m, at three tolerances, and every solution was 1,000 times inside its `error`.

**Fix.** Every residual reads every entry, at any size. The second way is deleted.

**Test.** None fails without the fix. `test_a_large_system_knows_its_error` runs it at 66,000 cells.

**Cost.** The check grows as N². `--seafloor 262144` took 106 s of CPU against 26, in one pair on a busy host. By that, two million cells take about 5,000 s more.
