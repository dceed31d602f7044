# Units, scales, signs and orders in unlisted words were ignored

**Found by** a model testing the solver's readers.

**How it showed.** `Depths (fms)`, `Scale 0.01`, `ZPOSITIVE Down`, `Format: N E Z` and a column `VUNITS` were solved as plain metres. So were degrees under `Easting` and `Northing`.

**Cause.** A remark counted only if one of its words was on a list, each line was judged alone, and those two names turned the test for degrees off.

**Fix.** `statements.cpp` goes by a word's place. What stands where a unit, a factor or a column's name would is refused unless it is known to be something else, so a gap in those lists costs a question and not an answer.
Lines that each tell of one column are read together. Eastings are spared the test for degrees only if they make a plausible floor as metres.

Negative depths of receivers beside a surface of positive ones are now a question too, and a title such as `North Ridge survey` is no longer taken for a header.

**Limit.** A sentence in which no word is known, not even that for a depth or a unit, needs [other evidence](../solver/remarks-in-any-language.md).

**Test.** `statements_test.cpp`.

**Cost.** Some harmless remarks, such as `Depths (Oslofjord)`, now need `--units` and `--height-units`.
