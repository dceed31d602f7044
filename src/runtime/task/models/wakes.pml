/* Three setters tell one worker that a coroutine of its own may go on, through a ring with room for two, while it
 * takes them and falls asleep. A setter that finds the ring full uses the worker's locked queue. See bound_queue.hpp.
 */
#define FAULT_LOOKS_BEFORE_PUTTING 1 /* a setter looks for a sleeper before it has its place */
#define FAULT_SLEEPS_ON_A_GAP 2      /* the worker counts a place that is taken, but not yet filled, as empty */
#define FAULT_FREES_BEFORE_READING 3 /* the worker gives up a place before it has emptied it */
#define FAULT_IGNORES_FULL 4         /* a setter takes a place that is still in use */
#define ROOM 2
#define SETTERS 3

byte fault, head, tail, queued, resumed;
byte ring[ROOM];
bit asleep, has_resumed[SETTERS + 1];

proctype Setter(byte coroutine) {
  byte seen_head, place;
  if :: fault == FAULT_LOOKS_BEFORE_PUTTING -> asleep = 0 :: else fi;
  seen_head = head;
  if
  :: d_step { tail - seen_head < ROOM || fault == FAULT_IGNORES_FULL -> place = tail % ROOM; tail++ };
     /* The store only releases, so the look may pass it. */
     if
     :: d_step { assert(ring[place] == 0); ring[place] = coroutine }
     :: fault != FAULT_LOOKS_BEFORE_PUTTING ->
        asleep = 0;
        d_step { assert(ring[place] == 0); ring[place] = coroutine };
        goto done
     fi
  :: d_step { tail - seen_head >= ROOM && fault != FAULT_IGNORES_FULL -> queued++ }
  fi;
  if :: fault != FAULT_LOOKS_BEFORE_PUTTING -> asleep = 0 :: else fi;
done:
  skip
}

/* G2: the model may not end while the worker sleeps. */
proctype Worker() {
  byte place;
  do
  :: resumed == SETTERS -> break
  :: d_step { queued > 0 -> queued--; resumed++ }
  :: d_step { ring[head % ROOM] != 0 -> place = head % ROOM };
     if :: fault == FAULT_FREES_BEFORE_READING -> head++ :: else fi;
     d_step { assert(!has_resumed[ring[place]]); has_resumed[ring[place]] = 1; resumed++ };
     ring[place] = 0;
     if :: fault != FAULT_FREES_BEFORE_READING -> head++ :: else fi
  :: resumed < SETTERS ->
     asleep = 1;
     if
     :: queued > 0 || (fault == FAULT_SLEEPS_ON_A_GAP -> ring[head % ROOM] != 0 : tail != head) -> asleep = 0
     :: else -> !asleep
     fi
  od
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    run Worker(); run Setter(1); run Setter(2); run Setter(3)
  }
}
