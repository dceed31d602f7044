# A result never replaces an input

**The problem.** `troth-bem --rhs field.npy --receivers r.csv` wrote its field over its load, and any program could do the like, directly or through `troth run` and `troth result`.

| How to know an input | Verdict |
|---|---|
| By name | Misses links, and refuses `--rhs old/solution.npy`. |
| By content, which the catalog has | Misses an input edited since submission, and refuses `cp out in` followed by a run. |
| By device and inode of the path at submission, and by content if nothing is there any more | Chosen. The paths travel in the result's header, so `troth result` needs no cluster and no particular folder. |

A direct run notes inodes in a table that its processes share, since any of them may call `input()`.

A result's names are known only at its end, so in general nothing can be refused before the work. The file gets a spare name, and the command exits with 1: with 0, a script would read the input as the result.
`troth-bem` knows its names, and refuses a direct run at once.

Any existing file that an argument names is an input, since the program may read it by other means. So a second run of `program --output r.csv` fails, unless it gives the same bytes.
Results that 4e8ca06 or earlier stored name no inputs, and spare none.
To allow that rerun, Troth would have to know that the program did not open the file, which it could only by watching reads. An unchanged earlier result is no proof, since a program may refine its own output.

`troth trace` asks the coordinator for the same list, and refuses: unlike a result, a trace can be fetched again.
