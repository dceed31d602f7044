# Headers were taken for titles, and titles for statements

**Found by** a model testing the fix for [unknown statements](solver-unknown-statements.md), before its release.

**How it showed.** Files under `# North West Down`, `# Dybde i Fot` or `# Depth: [0.01 m]` were solved as x, y and z in metres. Sound ones were refused for `Columns: separated by spaces`, `Höhenbezug: Normalhöhennull` or a vessel named Fathom.

**Cause.** To let `North Ridge survey` pass, a line with one axis was called prose if it had a word such as "north" or "in", or a colon. Headers have those too. A factor was sought beside a quantity, but not beside a unit.
Any three words after `Columns:` counted as names, and the stem of a height matched the key of its datum.

**Fix.** Such a line is a header unless a word of it is known to belong to titles, or all of it is understood. So a gap in the list costs a question, as it did in 180993d5. A power of ten that is joined to an axis's unit is a factor.
Phrases, keys of datums, a chart's scale and columns of proper names are known to be something else.

**Limit.** In a longer line, `Fot` has the form of `Oslo` and `FTH` that of a datum. Only the lists tell them apart, so those grew.

**Tests.** `UnknownWordsBesideOneAxisMayBeAHeader`, and more cases in the rest of `statements_test.cpp`.

**Cost.** A title of three words such as `Depths in Norway`, over three unnamed columns, needs `--columns`, as it did in 180993d5.
