# One load was cut into two columns, and both were solved

**Found by** a model testing the solver with files as people save them.

- **How it showed.** `30,12` under `Potential, V`, and `3 012.50`, `3,012.50` or `1.5 -2i` under `p`, gave two solutions. `--rhs-columns re,im` did nothing to a `.npy`.
- **Cause.** Only headerless decimal commas were seen as ambiguous, and the roles went only to the CSV reader.
- **Fix.** A table is refused if its columns may have no names and every row may be one number. Roles other than `re` with a `.npy` are refused.
- **Wrong first.** A model reviewing the fix showed `31,05` still cut under `Potential,V`, and `0 100`, or whole numbers under `f1, f2`, refused. A leading zero now outweighs any names.
- **Left.** Under `Potential,V`, decimal commas with no leading zero in any row are two named columns of whole numbers, and are read so.
- **Tests.** `RightHandSides.OneNumberIsNotCutIntoColumns`, `NamesDoNotHideOrInventACutNumber` and the two on roles with an array.
