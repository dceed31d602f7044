# Inches were read as metres, and "- down" as positive down

**Found by** a model testing the solver.

- **How it showed.** `x (in),y (in),z (in)` gave a surface 39 times too large, and `Z (- down)` one above the sea. Both ended with 0.
- **Cause.** `in` was always harmless, for the sake of `depth in m`. A minus was seen only right before a letter.
- **Fix.** `in` with no unit or system after it is refused like `inch`, and so are two ticks. A minus before a direction is the word "negative". `Z - down`, where it may be a dash, is refused.
- **Wrong guess.** Making `in` an unknown word everywhere would let `x_in,y_in,p` pass for three loads.
- **Tests.** `Readers.InchesAreNotTakenForMetres` and `AMinusBesideADirectionIsASign`.
