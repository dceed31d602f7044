# Loads were misread by their labels, and remarks in plain English passed

**Found by** a model testing the solver's readers. All three are in 0.3.0 too.

| How it showed | Cause | Fix |
|---|---|---|
| Twenty loads named `shot_A` to `shot_T` became nineteen, one of them complex | Any two names that differ in `r` and `i` were a pair | Beside a third that differs in the same place, they are a question |
| Rows `cell_1`, `cell_10`, `cell_100`, as pandas sorts them, gave a solution 139% off | Only bare numbers had their order checked | So do numbers within labels, in any column that is skipped, if they count the rows or are the mesh's tags |
| `x north, y east`, `Axis order: YX`, `y axis points south`, `Coordinates in 1000 m` and `Divide z by 100` were ignored | A direction needed a word or mark after its axis, and only north and east counted. Orders had three letters, and no command was known. | Any direction beside an axis must be its own. Commands to scale, shift, swap or negate are questions. |

Our first rule also took `x is positive west` for another order, which `--units` had settled until then. A test of that caught it.
A model testing this fix then found that it refused `x runs west to east` and `Easting (X) Northing (Y)`, and that `cell_7_v2` passed, since only a label's last number was tried. Those are mended too.

**Tests.** `LabelsThatHoldTheRowsNumbersMustBeInOrder`, `TwoOfALetteredSeriesAreNotTakenForParts`, and the lists in statements_test.cpp.

**Cost.** One more reading of a table for each column of labels. `p_r,p_i,p_a` now needs `--rhs-columns`.

**What remains.** Remarks are still judged by the places and kinds of their words. `Syvyys jalkoina` states feet and `Saimaa Puumala` names a lake, and nothing but a dictionary tells them apart.
Refusing every title with an unknown word would refuse most ordinary ones.
