# The main job with every change together

**Question.** The quiet machines, unfolding ahead, the lanes, the cheaper waits and the younger cuts were each timed alone, on other sets or in the simulator.
Do they add up at full size, beside 4e8ca06 on one set of 32 × 8, with a seed that nobody tuned on? Does any run restart with no fault? And what does a destroyed machine now cost?
Only real machines have the stalls that decide those.
