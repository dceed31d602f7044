# Evicting values

## The problem

Live data of 1.2 times the budget failed within a second, beside an empty disk. Thirteen open tests were correct jobs that a wrong forecast failed.

## Options

Only the chosen ones were built. The rest were reasoned.

| For | Option | Verdict |
|---|---|---|
| A cold block | Keep its address, and give its pages back | No pointer changes. But a block of 12 kB keeps a third of its pages, and a forgotten pin reads zeros. |
| | Replace its parcel with a cold clone | Every reader of a head then needs a lock, and values that share a record in a checkpoint come apart. |
| | Point its slices at a stub | Chosen. Heads never change, checkpoints take a stub for a block, and a forgotten pin crashes. |
| Finding victims | A list in order of use | A lock and three cache misses for each value, in jobs that fit too. |
| | A word for each cell, searched when memory is short | Chosen. |
| Knowing that no peer reads | Wait until the transport's log is acknowledged | A card's reads never pass through it. |
| | Ask every peer | A reader cannot tell a parked attach from one whose value is on its way. |
| | The reader adds to a word of the window | It can come after the release, when the window is another promise's. |
| | The reader sends a notice with the address | Chosen. It waits to share a packet, as a release does. |
| Who reads back | A thread of its own | A new state for tasks, and one core's speed. Chosen only for peers' recalls. |
| | The worker, after advice to the kernel when the task became ready | Chosen. |
| When | Whenever a producer is held | A fast producer would fill the disk, in a job that runs in constant memory today. |
| | Within an allowance that stalls raise, and old values always | Chosen. Age is counted in bytes made, since in time a slow stream looks cold too. |

## Results

`troth-hlu --unknowns 131072` on one node of 32 workers, on a quiet EPYC virtual machine, in three alternating runs. The digest is the same in all that ended.
The files stayed in the page cache, so this measures copies and system calls, and no disk.

| Budget | Before, s | After, s | Peak, MiB | Written, MiB | Read back, MiB |
|---|---|---|---|---|---|
| Ample | 8.33, 8.22, 8.27 | 8.26, 8.33, 8.27 | 1,310 | 0 | 0 |
| 640 MiB, evicting down to 5/8 of it | Fails | 12.8, 12.7, 11.7 | 625 | 2,260 | 11,250 |

That is 1.5 times the roomy time, and the aim of 1.25 is **missed**. Small data took 110 MiB, so only about 270 were left for blocks. A lone domain that evicts
now fills 27/32 of its budget; [eviction-speed.md](eviction-speed.md) goes on from there.

With 65,536 unknowns on four machines of eight workers and ample memory, 5.50, 5.51 and 5.54 s became 5.62, 5.68 and 5.59. The notices are the likely cause.
`empty` on 16 workers went from 176, 178 and 167 ns to 201, 971 and 190. The steward then read the heap's counters at every pump, and now does so every 2 ms.
Whether that was the cause is not known. On four workers the two builds did not differ.

## Wrong guesses

- A coroutine kept its pin for the whole segment. A value that it then dropped and updated in place was copied, and a job that fitted failed. The pin now goes once the value is decoded.
- The stall breaker ranked a task that did not fit last, and so let another go that pinned what could have been evicted. It now asks for room before it ranks.
- Credit for one in 64 of a loop's small remote spawns kept them from flooding a machine. But a machine with 25/32 of its budget pinned grants none, so a loop for it stalled
  while a task polled. Batches of 1,021 spawns now have claims of their own, which only a machine that is full of unfinished tasks refuses.
- A gather beside a slow task still fails if the two together pin more than the budget. Only undoing a started task would help.
- Evicting old values opened an allowance, and raised the producers' level. A stream's first values are made out of order and so grow old, and a stream of 640 MiB that fitted in 64
  then sent about 400 through the disk, with 74 MiB resident where it had 58 to 62. It now sends 2 to 44, with 59 to 62 resident.
- A recall waited for peers to finish reading other values, so that those could go. But a pull waits for another that brings a buffer which both share, so the job hung. It now waits 1 s.
- A restore read the cold arguments of every pinned task back at once to send them, and 32 MiB failed a budget of 8. Workers now send them under the usual credit.
- The steward was suspected of costing a simulated trap its restores. In 3,000 seeds there were 3,590 with it and 3,568 without: 60 seeds were too few.

## Stubs, pins and recalls, in 0.4.0

A block on the disk has a *stub* in memory, with its name, its size and its place in a file of checked records. That file is a checkpoint's, or else the domain's own.
To evict a value is to point its slices at stubs. Its head and handles stay, so weights and cuts do not change, and a restore makes stubs without reading their blocks.

A task pins a large value by adding a reference, with no lock, and reads it back itself if it is cold. A peer tells the home when it has finished reading one, so the home
knows when none is. It then puts a cold head in the window, and whoever gets that *recalls* the value before it pulls. One thread, the *disk worker*, evicts, answers recalls
and rewrites files that are mostly dead. memory.md has the rules.
