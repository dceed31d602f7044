# Headers, signs and units of the solver's tables were dropped

Found by a model testing the solver's inputs, and by one ruling on the admitted bugs. Each gave status 0.

| Trigger | Cause | Now |
|---|---|---|
| `--ignore-text` beside a header that did not split into one name a column | It counted as a title | A line that names two axes, a unit or a sign passes only if the header or an option states that. `--skip-lines` of a header is checked too. A comma in brackets and a rule no longer hide a header. |
| `# scale factor 0.01` above one load | Any adjacent line was its name | A comment is a header only if each name is one word |
| `Re(p),-Im(p)`, or parts in kPa and Pa | Names were reduced to words | `load_names.cpp` refuses a sign or factor under every option |
| `Longitude (°W)` with `--units` | A unit settled every unknown word | West, south and a minus are refused. Another unknown word also needs `--columns` or `--ignore-text`. |
| "all in feet" above a header in metres | No title was looked at | It is searched for the header reader's words |
| `1.125` for 1,125 | Only commas were asked about | It is asked about if every point in the file could mark thousands, and the separator is no comma |
| `NODATA_value 0#land`; `Elevation (m + 50)` | Taken for a word; numbers were passed over | Refused |
| Advice to give `--units` for receivers | That option is the surface's | Each message advises only what can lift it |

Users gave `--ignore-text` by habit, since row numbers, names, empty columns and `numpy.savetxt`'s header were all refused. Those now need no option.

**Wrong guesses.** Applying "west" and a leading minus seemed simple. But files headed °W often hold negative numbers already, and `-p` may mean that the load is minus the pressure. Both have two readings.
Refusing every line with a word for depth refused "Multibeam soundings" above negative numbers, which are heights under any name.

**A second round.** A model testing that fix had 35 more files misread. One was new: a GPS log's column of `W` passed as a harmless column. The rest were relatives: `--skip-lines` below the first row, a second header in another order,
a row of units that displaced a load's header, brackets with no blank before them, and a number before a name. All skipped text is now checked as ignored text is, and only options override a second header.
It also showed that the header's test for factors, used on titles, refused "UTM zone 10N". Titles now have a narrower one.

**Left.** A table with no header and a column of row numbers needs `--columns`, and so does `N,x,y,z`. One or two unknown words above a load are its name, as `kerrottu sadalla` would be. `input.txt` quotes it.

**Tests.** `tables_test.cpp`, and `bem_advice`, which follows each refusal's options. **Cost.** Some files that passed are now asked about, and each further column takes one more pass over the file.
