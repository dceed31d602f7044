# Names and remarks that were neither obeyed nor refused

**Found by** a model testing the solver's readers, and one that reviewed the fix for remarks.

| Text | Was read as | Cause | Now |
|---|---|---|---|
| `real,img` | Two real loads | A real part could stand alone | Refused beside a column with no role |
| `# x y z f` | Four loads | A comment was a header only if it named a role | A position or an angle counts too |
| `plane,point` | One load | A label's cells were never looked at | Refused if they are fractions, complex, or one number under `point` |
| `baseline,imaging` | One complex load | Any word from `imag` on was a part | Two loads |
| `Depth (-m)` | Positive down | The minus was dropped | Refused |
| `z offset = 100, UTC offset 2` | No offset | An earlier fix let a clock's offset excuse its line | Only those words are dropped |
| `no soundings: -17` | Seafloor | An earlier fix took `no` for "number" | `no` before any word may name a marker |
| `"scale_factor": 0.01`, aligned or after a comma | No factor | The pattern knew one way to write a setting | Quotes and separators are evened out first |

**Tests.** `RightHandSides.ANameThatMayMeanTwoThingsIsRefused` and `Readers.ARemarkThatDisagreesIsQuotedWhereverItIs`.

A model's review found that the first form of this refused harmless remarks, such as `Scale,25000` and a factor of `1.0,`. Those pass again. `real,synthetic` stays refused, since it looks like `real,img`.

**Limit.** Remarks are free text, so no list of patterns is complete.
