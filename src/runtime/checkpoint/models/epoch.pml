/* One checkpoint of two domains, with chains, several threads and an offer. cut.pml has the races among local tasks.
 *
 *   P, in domain 0, sets v, whose home is either domain.
 *   T, in domain 0, reads v and sets w, whose home is 0. It may be offered, and then stolen or taken back.
 *   U, in domain 1, reads v and sets u, whose home is 1.
 *   v is freed once both have let it go. The job's result holds w and u.
 *
 * A value is delivered with its cell's epoch, and a task or a set with that of the segment that made it. Attaches and
 * releases have none. The check knows nothing of epochs: a restore must set each needed promise exactly once.
 */
#define FAULT_SET_HAS_DOMAINS_EPOCH 1 /* a set is stamped with its sender's epoch, not its segment's */
#define FAULT_OFFERER_IS_NOT_AWAITED 2   /* the drain does not wait for a thread that is making an offer */
#define FAULT_TAKEN_BACK_TOO_SOON 3   /* offers are taken back when the epoch changes, so one can follow */
#define FAULT_EPOCH_READ_EARLY 4      /* a late read gets the epoch before it has seen SET */
#define FAULT_RAISED_AFTER_FILL 5     /* the receiver fills its proxy, and then raises its epoch */
#define FAULT_OFFER_UNCOUNTED 6       /* an offer counts as sent only once it has been claimed */
#define FAULT_LANDED_TOO_SOON 7       /* a set counts as landed before its completion has run */
#define FAULT_NO_ARMING 8             /* releases have no epoch, and nobody is armed in advance */
#define FAULT_PASS_UNNOTICED 9        /* a task that the cut has passed keeps the epoch in which it began */
#define FAULT_PASSED_IN_AN_EFFECT 10  /* the bookmark stays open while the task sets its value */

#define OLD 1
#define NEW 2

#define P 0
#define T 1
#define U 2
#define V 0 /* task t sets value t */

#define OFFERER 2 /* threads 0 and 1 are the workers */

local byte fault, home[3]; /* constant after `init`, so reading them is no race */
byte epoch[2] = OLD, thread[3] = OLD;
bit armed[2];
byte bookmark[2]; /* the worker's task plus 1, while the cut may pass it */
byte sent[2], landed[2]; /* of the old epoch */

/* By task: where it is queued, as a bit for each domain, and its stamp there. */
byte queued[3];
typedef Stamps { byte task[3] };
Stamps stamp[2];
byte value_epoch[3];
bit has_v[2], v_is_set;
byte v_holders = 2;

/* Each of these holds an epoch while it is in flight. */
byte set_sent[2], offer, claimed;
bit thief_told;

byte kept_task[3], kept_value[3];

#define at(d) (1 << (d))

inline raise(d, to) { epoch[d] = (to > epoch[d] -> to : epoch[d]) } /* an atomic maximum */

/* save_if_overtaken, under the cell's lock. */
inline end_task(t, d, in_epoch) {
  d_step {
    kept_task[t] = kept_task[t] + (armed[d] && in_epoch == NEW && stamp[d].task[t] == OLD);
    stamp[d].task[t] = 0
  }
}

inline set_at_home(t, in_epoch) {
  value_epoch[t] = in_epoch;
  if
  :: t == V -> d_step { v_is_set = 1; has_v[home[V]] = 1 }
  :: else
  fi
}

inline admit(d, in_epoch) {
  raise(d, in_epoch);
  d_step { stamp[d].task[T] = in_epoch; queued[T] = at(d) };
  d_step { landed[d] = landed[d] + (in_epoch == OLD); in_epoch = 0 }
}

inline take(which) { d_step { queued[which] == at(d) && (which == P || has_v[d]) -> queued[which] = 0; t = which } }

proctype Worker(byte d) {
  byte t, e;
end:
  do
  :: d_step { thread[d] != epoch[d] -> thread[d] = epoch[d] }
  :: if
     :: take(P)
     :: take(T)
     :: take(U)
     fi;
     e = epoch[d];
     thread[d] = e;
     end_task(t, d, e);
     bookmark[d] = t + 1;
     d_step {
       bookmark[d] = (fault == FAULT_PASSED_IN_AN_EFFECT -> t + 1 : 0);
       e = (fault == FAULT_PASS_UNNOTICED -> e : thread[d])
     };
     if
     :: home[t] == d -> set_at_home(t, e)
     :: else ->
        e = (fault == FAULT_SET_HAS_DOMAINS_EPOCH -> epoch[d] : e);
        sent[d] = sent[d] + (e == OLD);
        set_sent[t] = e;
        has_v[d] = has_v[d] || t == V
     fi;
     d_step { v_holders = v_holders - (t != P); bookmark[d] = 0; t = 0; e = 0 }
  od
}

proctype RemoteSet(byte t) {
  byte e;
end:
  d_step { set_sent[t] -> e = set_sent[t]; set_sent[t] = 0 };
  landed[home[t]] = landed[home[t]] + (e == OLD && fault == FAULT_LANDED_TOO_SOON);
  raise(home[t], e);
  set_at_home(t, e);
  d_step { landed[home[t]] = landed[home[t]] + (e == OLD && fault != FAULT_LANDED_TOO_SOON); e = 0 }
}

/* A wake or a late read of v, by the domain that is not its home. */
proctype Read(byte d) {
  byte e;
  if
  :: fault == FAULT_EPOCH_READ_EARLY -> e = value_epoch[V]; v_is_set
  :: else -> v_is_set; e = value_epoch[V]
  fi;
  if
  :: fault == FAULT_RAISED_AFTER_FILL -> has_v[d] = 1; raise(d, e)
  :: else -> raise(d, e); has_v[d] = 1
  fi;
  d_step { v_holders--; e = 0 }
}

/* Whichever thread of domain 0 makes offers. It has a thread, as a worker does. */
proctype Offerer() {
  byte e;
  bit has_offered;
end:
  do
  :: d_step { thread[OFFERER] != epoch[0] -> thread[OFFERER] = epoch[0] }
  :: d_step { queued[T] == at(0) && has_v[0] && !has_offered -> queued[T] = 0; has_offered = 1 };
     e = epoch[0];
     thread[OFFERER] = e;
     end_task(T, 0, e);
     sent[0] = sent[0] + (e == OLD && fault != FAULT_OFFER_UNCOUNTED);
     d_step { offer = e; e = 0; thief_told = 1 }
  od
}

/* The thief may have found work meanwhile, and never claim. */
proctype Thief() {
  byte e;
end:
  thief_told;
  if
  :: d_step { e = offer; offer = 0 }
  :: skip
  fi;
  if
  :: e != 0 -> sent[0] = sent[0] + (e == OLD && fault == FAULT_OFFER_UNCOUNTED); admit(1, e)
  :: else
  fi
}

proctype Free() {
end:
  d_step { v_holders == 0 && (!armed[home[V]] || value_epoch[V] == NEW) -> value_epoch[V] = 0 }
}

/* The waves. Each domain is asked, and answers, in its own time. */
#define ARM 1
#define DRAIN 2
#define SAVE 3
byte wave, answers, sum_sent, sum_landed;
bit asked[2];

inline take_back() {
  if
  :: d == 0 -> d_step { e = offer; offer = 0 }
  :: else
  fi;
  if
  :: e != 0 -> sent[0] = sent[0] + (e == OLD && fault == FAULT_OFFER_UNCOUNTED); admit(0, e)
  :: else
  fi
}

proctype Checkpointer(byte d) {
  byte e, i;
  bit has_advanced;
end:
  do
  :: d_step { asked[d] && wave == ARM -> asked[d] = 0; armed[d] = 1; answers++ }
  :: d_step { asked[d] && wave == DRAIN -> asked[d] = 0; armed[d] = 1; epoch[d] = NEW };
     if
     :: fault == FAULT_TAKEN_BACK_TOO_SOON && !has_advanced -> has_advanced = 1; take_back()
     :: else
     fi;
     if
     :: d_step { thread[d] == OLD && bookmark[d] != 0 -> kept_task[bookmark[d] - 1]++; thread[d] = NEW }
     :: thread[d] == NEW
     fi;
     (d == 1 || thread[OFFERER] == NEW || fault == FAULT_OFFERER_IS_NOT_AWAITED);
     if
     :: fault != FAULT_TAKEN_BACK_TOO_SOON -> take_back()
     :: else
     fi;
     sum_sent = sum_sent + sent[d];
     d_step { sum_landed = sum_landed + landed[d]; answers++ }
  :: d_step { asked[d] && wave == SAVE -> asked[d] = 0 };
     do
     :: d_step {
          i < 3 ->
          kept_value[i] = kept_value[i] + (home[i] == d && value_epoch[i] == OLD);
          if
          :: stamp[d].task[i] == OLD -> kept_task[i]++; stamp[d].task[i] = NEW
          :: else
          fi;
          i++
        }
     :: i == 3 -> break
     od;
     skip;
     d_step { armed[d] = 0; answers++ }
  od
}

inline ask(inquiry) {
  d_step { wave = inquiry; answers = 0; sum_sent = 0; sum_landed = 0; asked[0] = 1; asked[1] = 1 };
  answers == 2
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    if
    :: home[V] = 0
    :: home[V] = 1
    fi;
    home[T] = 0; home[U] = 1; v_holders++; /* for the attach */
    queued[P] = at(0); queued[T] = at(0); queued[U] = at(1);
    stamp[0].task[P] = OLD; stamp[0].task[T] = OLD; stamp[1].task[U] = OLD;
    run Worker(0); run Worker(1); run Offerer(); run Checkpointer(0); run Checkpointer(1);
    run Free(); run RemoteSet(P); run RemoteSet(T); run Thief(); run Read(1 - home[V])
  };
  if
  :: fault != FAULT_NO_ARMING -> ask(ARM)
  :: else
  fi;
again:
  skip;
  ask(DRAIN);
  if
  /* Waiting here, in place of asking for ever, makes a drain that cannot balance an error. */
  :: sum_sent != sum_landed -> sent[0] + sent[1] == landed[0] + landed[1]; goto again
  :: else -> ask(SAVE)
  fi;

  assert(kept_task[T] + kept_value[T] == 1 && kept_task[U] + kept_value[U] == 1);
  /* If P runs again, nothing that has seen its first run may be left. */
  assert(kept_task[P] == 0 || kept_value[V] + kept_value[T] + kept_value[U] == 0);
  assert(kept_task[P] == 1 || kept_task[T] + kept_task[U] == 0 || kept_value[V] == 1)
}
