# Long cells in an open floor were called a resonance

**Found by** a model testing the search for [hidden resonances](solver-hidden-resonance.md).

**How it showed.** Soundings with a gap half a wavelength wide were refused as resonant, though exact integrals changed the solution by 3%.

**Cause.** The search takes any eigenvalue of A⁻¹D from 0.2 up for a resonance, where A is small. On a strip of cells of length L, D is large instead: dense eigenvalues were about (kL)² / 52.

**Fix.** A rate from 0.2 to 0.4 is sought again, with each long cell's D cut down to that of a cell with kL = 2.5. If it then falls under 0.2, the load's own change decides, divided by one less the full rate.

**What lost.** The mode's potential over its density tells the two apart as well: 0.02 to 0.18 at resonances, and 0.4 to 0.8 on long cells. But it sees only the strongest mode, so long cells could hide another body's resonance.

**Tests.** The two of `trust_test.py` that name long cells.

**Cost.** Up to 24 more rough products, only for a frequency that was refused before.
