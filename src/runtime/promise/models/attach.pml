/* One promise, its window, and three other domains that may read it. Each atomic is one step, and so is whatever is
 * done under a link's lock. cell.pml has the races inside a proxy.
 *
 * The promise is set by a task at its home, or by domain 2, before or after the home first shares it. Domain 1 may
 * hand its handle back to the home, and domain 3 may drop its own unread. Each copy may be evicted once.
 * Nothing orders the chains.
 *
 * A share of weight is a bit that both ends toggle, so a false zero cannot occur.
 */
#define FAULT_LOOK_THEN_ENLIST 1     /* a reader joins the list without noticing that it has closed */
#define FAULT_CLOSED_BEFORE_SOURCE 2 /* the list is closed before the value is in the window */
#define FAULT_SET_NOT_PUBLISHED 3    /* a promise that is set when it is first shared does not reach its window */
#define FAULT_RELEASE_WHILE_ASKING 4 /* an attach holds no reference, so its proxy may release before the answer */
#define FAULT_NOTICE_BELIEVED 5      /* a release's notice drops the hold without a look at the weight */
#define FAULT_SET_HAS_NO_WEIGHT 6    /* a remote set carries none, so its sender's release can overtake it */
#define FAULT_RECHECK_IGNORED 7      /* the setter's domain is taken to have its copy still */

#define flag(d) (1 << (d))
#define RETURNED 16 /* shares */
#define OF_SET 32
#define CLOSED 128
#define VALUE 1 /* answers */
#define RECHECK 2

local byte fault, setter; /* constant after `init`, so reading them is no race */

/* The home's cell, link and window. */
byte references, waiting;
bit is_set, window_waits, held, source, freed;

/* By domain. */
byte weight[4], handles[4], answer[4];
bit has_copy[4], attached[4], asking[4];

/* In flight. */
byte release[4];
bit notices, set_sent, returned;

/* For the checks and the bounds. */
byte done, evictions;
#define evicted(d) (evictions & flag(d))

inline add_weight(share) {
  weight[0] = weight[0] ^ share;
  references = references + (weight[0] != 0) - held; held = (weight[0] != 0)
}

/* Directory::resolve and add_weight. */
inline arrive(share) {
  d_step { assert(!freed); references++; add_weight(share) }
}

/* ThreadContext::release and Directory::on_dropped. */
inline drop() {
  d_step { assert(!freed); references--; last = (references == 0) };
  d_step {
    if
    :: last -> assert(!freed && references == 0 && handles[1] + handles[2] + handles[3] == 0); freed = 1 /* G3 */
    :: else
    fi;
    last = 0
  }
}

inline publish() {
  source = (fault != FAULT_CLOSED_BEFORE_SOURCE);
  d_step { list = waiting; waiting = CLOSED };
  source = 1;
  d_step {
    answer[1] = (list & flag(1) -> VALUE : answer[1]);
    answer[2] = (list & flag(2) -> (setter == 2 -> RECHECK : VALUE) : answer[2]);
    answer[3] = (list & flag(3) -> VALUE : answer[3]);
    list = 0
  }
}

inline set_at_home() {
  d_step { assert(!freed && !is_set); is_set = 1; last = window_waits };
  if
  :: last -> last = 0; publish()
  :: else
  fi
}

/* The task that made the promise. The window begins to wait only after the handles have left. */
proctype Maker() {
  byte list;
  bit last;
  d_step { add_weight(flag(1)); weight[1] = flag(1); handles[1] = 1 };
  d_step { add_weight(flag(2)); weight[2] = flag(2); handles[2] = 1 };
  d_step { add_weight(flag(3)); weight[3] = flag(3); handles[3] = 1 };
  if
  :: d_step { !is_set -> window_waits = 1 }
  :: is_set && fault != FAULT_SET_NOT_PUBLISHED -> publish()
  :: is_set && fault == FAULT_SET_NOT_PUBLISHED
  fi;
  drop()
}

proctype Setter() {
  byte list;
  bit last;
  if
  :: setter == 2 -> set_sent; arrive((fault == FAULT_SET_HAS_NO_WEIGHT -> 0 : OF_SET))
  :: else
  fi;
  set_at_home();
  drop()
}

proctype Returned() {
  bit last;
end:
  returned;
  arrive(RETURNED);
  drop()
}

/* Every release raises one, and any number can be handled as one. A stray one can do only what these could. */
proctype Notice() {
  bit last;
end:
  do
  :: d_step {
       notices -> notices = 0;
       last = (!freed && held && (weight[0] == 0 || fault == FAULT_NOTICE_BELIEVED)); held = held && !last
     };
     if
     :: last -> drop()
     :: else
     fi
  od
}

proctype Task(byte d) {
  handles[d] != 0;
  if
  :: d == setter ->
     d_step { weight[d] = weight[d] ^ (fault == FAULT_SET_HAS_NO_WEIGHT -> 0 : OF_SET); set_sent = 1 };
     has_copy[d] = 1
  :: else
  fi;
  if
  :: do
     :: has_copy[d] -> break
     :: d_step {
          !has_copy[d] && !attached[d] ->
          attached[d] = 1; asking[d] = 1; handles[d] = handles[d] + (fault != FAULT_RELEASE_WHILE_ASKING)
        };
        if
        :: break /* a prefetch */
        :: has_copy[d] || !attached[d]
        fi
     od;
     skip
  :: d_step { d == 1 -> weight[d] = weight[d] ^ RETURNED; returned = 1 }
  :: d == 3
  fi;
  atomic { handles[d]--; done++ }
}

/* An attach at the home, and its completion. */
proctype Attach(byte d) {
end:
  do
  :: d_step { asking[d] -> asking[d] = 0; assert(!freed) };
     if
     :: d_step { waiting != CLOSED && fault != FAULT_LOOK_THEN_ENLIST -> waiting = waiting | flag(d) }
     :: waiting != CLOSED && fault == FAULT_LOOK_THEN_ENLIST -> waiting = (waiting == CLOSED -> CLOSED : waiting | flag(d))
     :: waiting == CLOSED -> d_step { assert(source && !freed); answer[d] = VALUE } /* G1 */
     fi;
     d_step {
       answer[d] != 0 ->
       assert(answer[d] == RECHECK || !freed); /* the bytes are not copied */
       if
       :: answer[d] == RECHECK && !has_copy[d] && fault != FAULT_RECHECK_IGNORED -> asking[d] = 1
       :: else ->
          has_copy[d] = has_copy[d] || answer[d] == VALUE;
          assert(has_copy[d]); /* G2 */
          attached[d] = 0; handles[d] = handles[d] - (fault != FAULT_RELEASE_WHILE_ASKING)
       fi;
       answer[d] = 0
     }
  od
}

proctype Proxy(byte d) {
end:
  do
  :: d_step { has_copy[d] && !evicted(d) -> has_copy[d] = 0; evictions = evictions | flag(d) }
  :: d_step { handles[d] == 0 && weight[d] != 0 -> release[d] = weight[d]; weight[d] = 0 }
  :: d_step {
       release[d] != 0 -> assert(!freed);
       weight[0] = weight[0] ^ release[d]; release[d] = 0; notices = 1
     }
  od
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    if
    :: setter = 0; references = 2
    :: setter = 2; references = 1
    fi;
    run Maker(); run Setter(); run Returned(); run Notice();
    run Task(1); run Attach(1); run Proxy(1); run Task(2); run Attach(2); run Proxy(2);
    run Task(3); run Attach(3); run Proxy(3)
  };
  timeout;
  assert(done == 3 && !attached[1] && !attached[2] && !attached[3]); /* G2 */
  assert(freed)                                                      /* G3 */
}
