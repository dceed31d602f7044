# Soundings along survey lines

**Problem.** A single-beam survey has a ping every metre and lines 50 to 150 m apart, so its triangles are needles. Such a mesh took 15 to 40 times the CPU of
evenly spread soundings, and a profile put 91% in `triangle_potential`, at about 1 µs a call in `long double`.

The system that is solved has not changed: the same pairs are near, and their integrals agree to 13 digits. So the references, the saved factors and the
meaning of `error` stay as they were.

## What each change gains

CPU seconds, single runs on a busy host, each row on top of the one before. The tuning surveys have a ping every 0.8 m.

| | 2,394 cells, lines 100 m apart | 17,982 cells, 50 m apart |
|---|---|---|
| 6777516b | 11.5 | About 140, from a profile's samples |
| Integrals by rays, four at a time in doubles | 0.94 | 41.3 |
| Factors of a stand-in with reaches 32 times as long, and fewer rough lines | 0.63 | 11.3 |
| The defect vectorised, and its blocks at an edge read in full | Not run | 8.9 |
| The stand-in's far blocks chosen by boxes of whole triangles | 0.46 | 6.1 |
| As many even soundings | 0.30 | 3.1 |

**The wrong guess** was that cheap integrals would do. They did for the small survey. In the larger, 53% of what was left was cross approximation.
An entry jumps by up to 1% at the edge of a reach. Among even cells that edge stays within a few leaves. Here it runs through large far blocks as a staircase, which has nearly full rank.
Also, a needle passes among centres that are far from its own, so a block that is far by its centres has a singular band.

**Rays.** The closed form cancels by the distance over the width, so no rearranged sum of it was tried. A fan of rays from the apex has a closed form for each ray, and
Gauss's rule across the short side errs by about 3 / (4d)^2n at d short sides. So 2, 3, 5 or 10 rays are chosen by distance, with no estimate of the error at run time. Within 1.3 short sides, or 1/512 of the length,
the closed form remains. Against 50 digits, on 440 triangles of aspects up to 1e10 and more, at each rule's nearest points, the worst error was 2.0e-14.

**Waves.** With `--frequency`, a survey still took 5.0 times the even soundings' CPU, mostly in the defect's smooth part. Four nodes at a time made it 3.6, and four pairs at a time 2.1.

## What lost

| Option | Why |
|---|---|
| A shorter reach for needles, such as a capsule | The one-point rule is 1% off at four times the farthest corner, whatever the width. It would be less accurate, and still have an edge. Reasoned. |
| Exact integrals for needles at every distance, as the system itself | No edge. But the residual reads all N² entries, at several times the cost each, and every solution would move by its `quadrature_error`. Reasoned. |
| A smooth ramp for the defect's edge | 11.3 s became 8.8, but `quadrature_error` fell by 22 to 44%. The roughness of the edge is much of the error that it estimates, so that weakens a guard. |
| No rough lines in the stand-in | 8.8 s became 8.0, and the small survey needed a third correction. |

Both trials were a few lines, and were not kept. Reading the defect's blocks in full also showed that crosses had made the estimate too high on the larger survey: 1.4e-3, where every entry gives 1.0e-3.

## Which meshes take this path

Those whose reaches hold over 250 cells on average. A grid has 56, jittered soundings 63 and random ones 120. Lines 5 pings apart have 228, and took 2.6 s the old way, where lines 7.5 pings apart took 2.1 s the new way.
The choice is for the whole mesh, so that one with a few slivers keeps its digest and its single correction. It chooses only a cost: both paths are refined against the same entries.
If the stand-in is too far off to converge, the finer factors are of the system itself.

The stand-in also serves as the inverse in the search for a resonance. On a sphere of thin strips, at 11 frequencies across its first, the estimate was within 5% of the former one.
On 24 drawn surveys and thin bodies, at tolerances from 1e-2 to 1e-11, each true error was below the one that was printed.

## Surveys that nothing was tuned on

CPU seconds of one worker, three runs each, in turn, on a busy Xeon. The lines wander, and are turned from the axes. The even soundings are as many, and make 3 to 16% more cells.

| Survey | Cells | 6777516b | Now | Even | Now ÷ even, medians |
|---|---|---|---|---|---|
| 90 m apart, a ping every 0.7 m | 3,211 | 6.8, 6.5, 6.1 | 0.58, 0.58, 0.50 | 0.33, 0.31, 0.32 | 1.8 |
| A zigzag, 55 m and 1.1 m | 8,983 | 24.6, 26.8, 26.0 | 2.6, 2.2, 2.5 | 1.2, 1.1, 1.2 | 2.1 |
| 150 m and 0.6 m | 9,854 | 32.2, 30.1, 30.1 | 2.3, 2.7, 2.7 | 1.3, 1.3, 1.4 | 2.0 |
| 45 m and 0.9 m | 59,771 | 230, 222, 216 | 29.7, 30.2, 30.5 | 15.9, 15.4, 15.5 | 2.0 |

Half of what is left is the residual, which is found twice here and once for even soundings. In single runs on 3,491 cells the ratio was 2.5 with `--method patches`, 2.7 at a tolerance of 1e-8 and 2.2 at 1e-2.
`--serve` keeps the system itself in compressed blocks, edges and all. On 3,491 cells it was ready after 1.8 s, against 7.7 s before. It was not compared with even soundings.
