# A job was accepted with a copy on a machine that had been let go

- **Found by** the coordinator's seeds, once pending cuts had changed their dice.
- **Showed as** an accepted job with one copy of its program.
- **Cause.** A retiring machine's copies count while they have nowhere else to go, as when the third of three machines is down. That went on after it had been told that it may stop.
- **Fix.** A machine that has been let go is leaving, as one that is free after its notice is.
- **Test.** The seeds' check of G5. One of 2,000 met it.
