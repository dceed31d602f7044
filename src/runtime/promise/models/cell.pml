/* One proxy cell inside a domain, with each atomic operation as one step: waiting against filling, eviction
 * against asking again, and the last drop against a new handle. attach.pml has the other domains.
 *
 * Two tasks read the value; the second's handle arrives at any time. The value comes from a completion, and perhaps
 * also from a local task that sets it. Memory is sequentially consistent.
 *
 * A proxy that was made here is found by its slot, with no lock, and enters the index only if it lingers. A handle that
 * finds it in neither way makes a second proxy, which is outside the model.
 */
#define FAULT_CHECK_THEN_WAIT 1  /* a waiter is stored without compare-and-swap */
#define FAULT_ENDS_UNLOCKED 2    /* an attach clears `wanted` after its fill has let go of the lock */
#define FAULT_NO_STALE_DROPS 3   /* the last drop is believed although a handle overtook it */
#define FAULT_FETCH_UNCOUNTED 4  /* an attach holds no reference */
#define FAULT_ANNOUNCE_LATE 5    /* a declined value clears `wanted` after it takes the waiters */
#define FAULT_SLOT_REVIVES 6     /* a proxy that is found by its slot is retained although it has no references */

#define EVICTIONS 2
#define SET 4 /* otherwise the state has a bit for each waiting task */
#define PINNING(waiters) ((waiters & 1) && pins_on_wake[0] || (waiters & 2) && pins_on_wake[1])

byte fault, state, references, evictions;
bit indexed, value, locked, wanted, freed, lingering;
byte fetches, replies, drops, stale_drops; /* on their way */
bit woken[2], pins_on_wake[2], pinned[2], has_handle[2];

inline lock() { atomic { !locked -> locked = 1 } }

/* ThreadContext::release */
inline release() {
  atomic { assert(!freed && references > 0); references--; last = (references == 0) };
  atomic { drops = drops + last; last = 0 }
}

/* Dataflow::wake, for the waiters in `seen`. */
inline wake(with_value) {
  if
  :: atomic { seen & 1 -> pinned[0] = pins_on_wake[0]; assert(with_value || !pinned[0]); woken[0] = 1 }
  :: else
  fi;
  if
  :: atomic { seen & 2 -> pinned[1] = pins_on_wake[1]; assert(with_value || !pinned[1]); woken[1] = 1 }
  :: else
  fi;
  seen = 0
}

/* Dataflow::fill */
inline fill(ends_attach) {
  lock();
  if
  :: !value -> value = 1; atomic { seen = state; state = SET }
  :: else -> seen = 0
  fi;
  wanted = wanted && !(ends_attach && fault != FAULT_ENDS_UNLOCKED);
  locked = 0;
  wanted = wanted && !(ends_attach && fault == FAULT_ENDS_UNLOCKED);
  wake(1)
}

/* Directory::resolve and revive */
inline revive() {
  atomic {
    if
    :: freed -> freed = 0; state = 0; value = 0; wanted = 0; indexed = 1
    :: else -> stale_drops = stale_drops + (references == 0 && !lingering && fault != FAULT_NO_STALE_DROPS)
    fi;
    references++; lingering = 0
  }
}

proctype Reader(byte task) {
  byte seen;
  bit last;
  has_handle[task];
wait: /* Cell::add_waiter */
  seen = state;
  do
  :: seen == SET -> goto pin
  :: atomic { seen != SET && (state == seen || fault == FAULT_CHECK_THEN_WAIT) -> state = seen | (1 << task) }; break
  :: atomic { seen != SET && state != seen && fault != FAULT_CHECK_THEN_WAIT -> seen = state }
  od;
  /* attach_proxy */
  if
  :: wanted -> seen = 1
  :: atomic { !wanted && !locked -> seen = value; wanted = !value }
  fi;
  if
  :: !seen -> references = references + (fault != FAULT_FETCH_UNCOUNTED); fetches++
  :: else
  fi;
  /* G2: the model may not end here. */
  atomic { woken[task] -> woken[task] = 0 };
pin: /* Worker::pin_all */
  assert(!freed);
  if
  :: !pinned[task] && state == SET -> lock(); pinned[task] = value; locked = 0
  :: else
  fi;
  if
  :: !pinned[task] -> pins_on_wake[task] = 1; goto wait
  :: else -> release()
  fi
}

proctype Setter() {
  byte seen;
  bit last;
  if
  :: fill(0)
  :: skip
  fi;
  release()
}

inline end_attach() {
  if
  :: fault != FAULT_FETCH_UNCOUNTED -> release()
  :: else
  fi
}

/* CopyCache::evict, which any thread may call. */
proctype Evictor() {
end:
  do
  :: atomic { !freed && !lingering && value && !locked && evictions < EVICTIONS -> evictions++; value = 0; state = 0 }
  od
}

/* Directory::resolve */
proctype Arrival() {
  if
  :: atomic { !indexed && !freed && (references > 0 || fault == FAULT_SLOT_REVIVES) -> references++ }
  :: indexed || references == 0 ->
     if
     :: atomic { indexed || freed -> revive() }
     :: atomic { !indexed && !freed -> goto elsewhere }
     fi
  fi;
  has_handle[1] = 1;
  run Reader(1);
elsewhere:
  skip
}

proctype Poller() {
  byte seen;
  bit last;
end:
  do
  :: fetches > 0 ->
     fetches--;
     assert(!freed);
     replies++
  :: replies > 0 -> replies--; assert(!freed); fill(1); end_attach()
  /* Dataflow::announce: there is no room for the value, so its waiters wake without it. */
  :: replies > 0 && evictions < EVICTIONS ->
     replies--; evictions++; assert(!freed);
     lock();
     if
     :: value -> wanted = 0; seen = 0
     :: else ->
        wanted = wanted && fault == FAULT_ANNOUNCE_LATE;
        atomic { seen = state; last = PINNING(seen); state = (last -> state : 0) };
        wanted = (fault == FAULT_ANNOUNCE_LATE -> last : wanted || last)
     fi;
     locked = 0;
     if
     :: last -> fill(1)
     :: else -> wake(0)
     fi;
     end_attach()
  /* Directory::on_dropped */
  :: drops > 0 ->
     drops--;
     atomic {
       if
       :: stale_drops > 0 -> stale_drops--
       :: else -> assert(references == 0 && !freed); lingering = 1; indexed = 1
       fi
     }
  /* G3 */
  :: atomic { lingering -> assert(references == 0); lingering = 0; freed = 1 }
  od
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    references = 2; has_handle[0] = 1;
    if
    :: indexed = 1
    :: skip
    fi;
    run Poller(); run Evictor(); run Reader(0); run Arrival(); run Setter()
  };
  timeout;
  assert(freed && drops == 0 && stale_drops == 0)
}
