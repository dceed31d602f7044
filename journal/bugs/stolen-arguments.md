# A thief took half a queue whatever room it had

**Found by** a model testing the promise protocol. An idle machine at 71% of its budget stole 120 MB of arguments.

**Cause.** A thief said only how many of its workers were idle.

**Fix.** It also says how much room it has, which is half of what is left under three quarters of its budget, and the victim keeps to that.

**Test.** `Arrival.AThiefTakesOnlyWhatItHasRoomFor`.

**Cost.** A task whose arguments are over 3/8 of a budget is never stolen.
