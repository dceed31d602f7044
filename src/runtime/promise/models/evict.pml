/* A home evicts a large value again and again, while one of its tasks and two peers read it. Each atomic operation and
 * each step of a chain is one step. The code is in domain/resting.hpp, promise/cold_window.hpp and store/evictor.cpp.
 */
#define FAULT_LOOKS_BEFORE_PIN 1   /* a task looks at the lock before it adds its reference */
#define FAULT_IGNORES_LOCK 2       /* a task takes a locked parcel for a warm one */
#define FAULT_COUNTS_ONCE 3        /* the counts are not compared again once the cold head is in */
#define FAULT_ENDS_AT_HEAD 4       /* a peer says that its read has ended before it has pulled */
#define FAULT_ANSWERS_UNOPENED 5   /* a recall is answered because a task has warmed the parcel */
#define FAULT_OPEN_IGNORES_RECALL 6 /* a recall that finds the window open again gets no answer */

#define PEERS 2

byte fault, pins, attaches, ended_reads, done;
bit locked, cold, link_locked;
bit source_is_cold, export_is_cold;
bit recalled[PEERS], queued[PEERS], answered[PEERS];
byte notices; /* of ended reads, on their way */

inline lock(flag) { d_step { !flag -> flag = 1 } }

/* BlockStore::pin() */
inline pin() {
  if
  :: fault == FAULT_LOOKS_BEFORE_PIN -> slow = locked || cold; pins++
  :: else -> pins++; slow = (locked && fault != FAULT_IGNORES_LOCK) || cold
  fi;
  if
  :: slow -> lock(locked); slow = cold; locked = 0
  :: else
  fi;
  if
  :: slow -> pins--; pins++; lock(locked); cold = 0; locked = 0; slow = 0
  :: else
  fi
}

proctype Task() {
  bit slow;
  pin();
  assert(!cold); /* G1 */
  d_step { pins--; done++ }
}

/* G2: the model may not end while a peer waits for its answer. */
proctype Peer(byte me) {
  byte reads;
  bit has_told;
  do
  :: reads == 2 - me -> break
  :: else ->
     attaches++;
     if
     :: source_is_cold -> recalled[me] = 1; d_step { answered[me] -> answered[me] = 0 }
     :: source_is_cold -> goto declined
     :: else
     fi;
     if
     :: fault == FAULT_ENDS_AT_HEAD -> notices++; has_told = 1
     :: else
     fi;
     assert(!export_is_cold); /* G1 */
declined: skip;
     d_step { notices = notices + !has_told; has_told = 0; reads++ }
  od;
  done++
}

proctype Poller() {
  byte peer;
end:
  do
  :: notices > 0 -> lock(link_locked); d_step { notices--; ended_reads++; link_locked = 0 }
  :: if
     :: recalled[0] -> peer = 0
     :: recalled[1] -> peer = 1
     fi;
     lock(link_locked);
     recalled[peer] = 0;
     if
     :: !source_is_cold || (fault == FAULT_ANSWERS_UNOPENED && !cold) ->
        link_locked = 0; answered[peer] = fault != FAULT_OPEN_IGNORES_RECALL
     :: else -> link_locked = 0; queued[peer] = 1
     fi;
     peer = 0
  od
}

inline evict() {
  lock(link_locked);
  lock(locked);
  if
  :: pins == 0 && (source_is_cold || attaches == ended_reads) ->
     if
     :: !source_is_cold -> source_is_cold = 1; slow = attaches != ended_reads && fault != FAULT_COUNTS_ONCE
     :: else
     fi;
     if
     :: slow -> source_is_cold = 0; slow = 0
     :: else -> cold = 1; export_is_cold = 1
     fi
  :: else
  fi;
  locked = 0;
  link_locked = 0
}

inline serve(peer) {
  queued[peer] = 0;
  pin();
  lock(link_locked);
  export_is_cold = cold;
  source_is_cold = 0;
  link_locked = 0;
  pins--;
  answered[peer] = 1
}

proctype DiskWorker() {
  bit slow;
  byte evictions;
end:
  do
  :: evictions < 3 -> evictions++; evict()
  :: queued[0] -> serve(0)
  :: queued[1] -> serve(1)
  od
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    run Task(); run Peer(0); run Peer(1); run Poller(); run DiskWorker()
  };
  timeout;
  assert(done == 3 && pins == 0 && attaches == ended_reads)
}
