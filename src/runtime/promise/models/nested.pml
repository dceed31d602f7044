/* A future inside a value: `lent`.
 *
 * Domain 0 has two cells, A and B, that share one parcel, as after a forward. The parcel holds a handle to an inner
 * promise, whose home is domain 0 or 1. Domain 1 reads A, and domain 2 reads A or B. A reader may drop what it gets,
 * or pass the inner handle to another domain. attach.pml checks when an outer cell is freed, so here that is a count.
 *
 * A share of weight is a bit that both ends toggle. Multiplying by the odd m(i) is one-to-one, so it is left out.
 */
#define FAULT_DROP_BEFORE_SETTLING 1  /* the parcel is dropped before `lent` is subtracted */
#define FAULT_SHARE_NOT_TAKEN 2       /* a reader that discards the value does not take its handles first */
#define FAULT_SETTLING_DOES_NOT_HOLD 3 /* settling changes a home's weight, and not its hold */
#define FAULT_LENT_IN_PARCEL 4        /* each cell subtracts what all cells of the parcel have lent */
#define FAULT_RELEASE_BEFORE_ANSWER 5 /* a reader lets the outer cell go while its attach is under way */

#define NOWHERE 3
#define FIRST_SHARE 1 /* by which domain 0 got the inner handle, unless it made it */
#define x(d) (1 << (d))
#define PASSED 8

local byte fault, home; /* constant after `init`, so reading them is no race */

/* The outer cells. */
byte holders[2], lent[2], parcel_references = 2;

/* The inner promise: its cell and its proxies. */
byte references[3], weight[3];
bit held, freed, unseen;
byte passed_to = NOWHERE, release[4], notices;
byte handles = 1;

inline free_inner() { assert(!freed && handles == 0); freed = 1 } /* G3 */

/* Directory::add_weight, under the link's lock. */
inline add_weight(d, share) {
  weight[d] = weight[d] ^ share;
  if
  :: d == home -> references[d] = references[d] + (weight[d] != 0) - held; held = (weight[d] != 0)
  :: else
  fi
}

inline let_go(d) {
  references[d]--;
  if
  :: d == home && references[d] == 0 -> free_inner()
  :: else
  fi
}

inline drop(d) { d_step { handles--; let_go(d) } }

inline arrive(d, share) { d_step { assert(!freed); references[d]++; add_weight(d, share) } }

inline drop_parcel() {
  d_step { parcel_references--; seen = (parcel_references == 0) };
  if
  :: seen -> drop(0)
  :: else
  fi
}

proctype FreeOuter(byte c) {
  byte sum;
  bit seen;
  holders[c] == 0;
  sum = (fault == FAULT_LENT_IN_PARCEL -> lent[0] ^ lent[1] : lent[c]);
  if
  :: fault == FAULT_DROP_BEFORE_SETTLING -> drop_parcel()
  :: else
  fi;
  if
  :: sum != 0 ->
     d_step {
       assert(!freed);
       if
       :: fault == FAULT_SETTLING_DOES_NOT_HOLD -> weight[0] = weight[0] ^ sum
       :: else -> add_weight(0, sum)
       fi;
       sum = 0
     }
  :: else
  fi;
  if
  :: fault != FAULT_DROP_BEFORE_SETTLING -> drop_parcel()
  :: else
  fi
}

inline release_outer(c) { holders[c] = holders[c] - (fault != FAULT_RELEASE_BEFORE_ANSWER) }

proctype Reader(byte d, c) {
  holders[c] = holders[c] - (fault == FAULT_RELEASE_BEFORE_ANSWER);
  lent[c] = lent[c] ^ x(d);
  assert(parcel_references != 0); /* fetch */
  if
  :: fault == FAULT_SHARE_NOT_TAKEN -> release_outer(c)
  :: d_step { handles++; unseen = 0 };
     arrive(d, x(d));
     release_outer(c);
     if
     :: atomic {
          d == 2 -> weight[d] = weight[d] ^ PASSED; handles++;
          if
          :: passed_to = 0
          :: passed_to = 1
          fi
        }
     :: skip
     fi;
     drop(d)
  fi
}

/* A task in domain 0 that has its own handle, and the task that domain 2 passes one to. */
proctype Local() {
  drop(0)
}

proctype Third() {
end:
  passed_to != NOWHERE;
  arrive(passed_to, PASSED);
  drop(passed_to)
}

inline retire(d) {
  d_step {
    d != home && references[d] == 0 && weight[d] != 0 ->
    do
    :: release[i] != 0 -> i++
    :: else -> break
    od;
    release[i] = weight[d]; weight[d] = 0; i = 0
  }
}

inline apply_release(r) {
  d_step {
    release[r] != 0 -> assert(!freed);
    weight[home] = weight[home] ^ release[r]; release[r] = 0; notices = notices + (weight[home] == 0)
  }
}

proctype Releases() {
  byte i;
end:
  do
  :: retire(0)
  :: retire(1)
  :: retire(2)
  :: apply_release(0)
  :: apply_release(1)
  :: apply_release(2)
  :: apply_release(3)
  od
}

proctype Notice() {
end:
  do
  :: d_step {
       notices -> notices--;
       if
       :: held && weight[home] == 0 -> held = 0; let_go(home)
       :: else
       fi
     }
  od
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    if
    :: home = 0
    :: home = 1; unseen = 1 /* domain 0 made it in a leased window */
    :: home = 1; held = 1; references[1] = 1; weight[0] = FIRST_SHARE; weight[1] = FIRST_SHARE
    fi;
    references[0] = 1; holders[0] = 1;
    run Releases(); run Notice(); run Third(); run FreeOuter(0); run FreeOuter(1); run Reader(1, 0);
    if
    :: holders[0]++; run Reader(2, 0)
    :: holders[1]++; run Reader(2, 1)
    fi;
    if
    :: references[0]++; handles++; run Local()
    :: skip
    fi
  };
  timeout;
  /* G3. The model leaves out the set, by which a home always hears of its promise. */
  assert((freed || (home == 1 && unseen)) && weight[0] == 0 && weight[1] == 0 && weight[2] == 0)
}
