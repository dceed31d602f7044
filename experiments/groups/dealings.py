"""dealings.py TRACE: whom a loss would restart, if only those that the lost machine had influenced did.

TRACE is what dealings.patch writes, for a run with no fault. A machine's last checkpoint is taken to be AGE
seconds old. Whoever has heard from it since must go back too, and so on. Senders are taken to keep a log.
"""
import sys

rows = [(float(at), int(sender), int(receiver)) for at, _, sender, receiver in map(str.split, open(sys.argv[1]))]
machines = 1 + max(max(row[1:]) for row in rows)
first, last = min(rows)[0], max(rows)[0]
for age in (1, 3, 10):
    sizes = []
    for step in range(int(10 * (last - first))):
        now = first + step / 10
        edges = {row[1:] for row in rows if now - age <= row[0] <= now}
        for lost in range(machines):
            hit = {lost}
            while more := {receiver for sender, receiver in edges if sender in hit} - hit:
                hit |= more
            sizes.append(len(hit) - 1)
    print(f"age {age} s: {sum(map(bool, sizes)) / len(sizes):.0%} of losses restart a survivor;",
          f"{sum(sizes) / len(sizes):.1f} of {machines - 1} on average")
