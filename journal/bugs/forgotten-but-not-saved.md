# A forgotten holder that was not yet written down

`test_nor_does_one_that_has_been_forgotten` failed once in CI: after a restart of every holder, the forgotten one came back and the machines never agreed. Ten more runs passed.
Its logs did not show the cause, so two were found by reading, and both are closed.

- The holders were told before `note_forgotten` returned, but each wrote its notebook only at its next tick. A kill of all of them in between lost the note. They now write it before they answer.
- A note has the era that its machine knows. One that had not yet heard of the newest made a note that counted for nothing. It now greets the holders first.
