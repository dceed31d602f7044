# Where the main job's time goes

## The questions, written before the machines were started

Stand-ins on one host have no round trips, stalls, tunnels or separate disks, so they cannot answer these.

1. How far is `tidewell` on 32 machines of 8 cores from the least time that those very machines could need?
2. Is there a long tail in any phase, and are the machines busy, sending, on the disk or waiting before it?
3. What is the last chain of tasks made of, at full size?
