# Units and signs that a file stated were ignored

**Found by** a model testing the solver's readers.

**How it showed.** `# Coordinates in US survey feet` over `x,y,depth_m` was read in metres, and `Elevation (m below MSL)` as positive up. Receivers that named metres or "up" took the
surface's feet or depths. Comments after the data, no-data markers in titles and a column of units were dropped. A first receiver at `0,1,2` was taken for a header.

**Cause.** Titles were compared with the defaults, metres and up, and not with what was finally used. Any unit on the heights excused every title. Only lines above the data were looked at.

**Fix.** One rule, in `remarks.cpp`, for all formats: free text anywhere in the file is compared with the units, the sign and the heights that are about to be used, and a disagreement is an error
that quotes it. The user's options settle it. In a header, "above" and "below" give the sign. `input.txt` has the receivers.

For right-hand sides, a magnitude beside an angle is refused, and so is a column of cell numbers that is out of order, since rows are taken by position.

A model reviewing that fix found remarks that it still passed over. So these are errors too: a factor or an offset, lengths as other languages spell them, a last word after "depths in" that has no capital,
an EPSG code that is not known to be in metres or degrees, a sign that is "reversed" or "+ve", and more words for a marker. A second review by a model then found factors such as `1e-2` taken for 1, and codes inside WKT or after a plus.

**Test.** `ALevelInAHeaderGivesTheSign`, `ARemarkThat...`, `ReceiversKeepTheirOwnSignAndUnit` and `PartsArePairedAndLabelsSkipped` in `tests/bem/readers_test.cpp`.

**Cost.** Some files that were read rightly by luck now need an option. Receivers under pandas' header `0,1,2` need names.

**Not built.** Obeying titles: "2 km grid" and "converted from feet" name units too, and a wrong guess is silent. Words are matched against lists, so a unit that is in none,
in a title that has neither "units:" nor a phrase like "depths in rods", is still passed over. In a header every unknown word is refused.
