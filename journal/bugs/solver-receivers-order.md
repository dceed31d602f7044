# Receivers without a header landed thousands of kilometres away

**Found by** a model testing the solver's readers.

**How it showed.** The surface was `lat,lon,depth`, and so were the receivers, without a header. The field was 2e-5 where 0.96 is right. Degrees over a surface in UTM passed too.

**Cause.** They took the surface's units and sign, but always x, y, z as their order, and nothing compared where they lay with the surface.

**Fix.** Taking the surface's order would break files that follow the manual. So they are refused if they lie nearer with x and y swapped, if they look like degrees far from a projected surface, or if they are past the 10° that the projection serves.

**Test.** `Readers.ReceiversInAnotherOrderOrSystemAreRefused`.
