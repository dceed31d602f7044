# Naming one no-data marker turned the others into pits

**Found by** a model testing the solver's readers.

**How it showed.** A grid with `NODATA_value -9999` and one outlier was refused, with the advice to give `--no-data`. With it, every -9999 was solved as a pit 10 km deep.

**Cause.** The option replaced every other marker, and took only one.

**Fix.** It can be repeated, and the advice lists every marker that was found. A grid's own marker and the unmistakable ones still hold beside it. Guessing at values like -99 beside the option was rejected: then a real -99 could not be kept.

**Test.** `Readers.NamingOneMarkerLosesNoOther`.
