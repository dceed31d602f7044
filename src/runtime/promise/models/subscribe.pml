/* A proxy whose handle comes subscribed. The task that brings it, the home's notice and a second handle that came by
 * another way arrive in any order. The notice may withhold the value. Whatever is done under the link's lock is one
 * step. cell.pml has the races of waiting and filling, and attach.pml those of an attach.
 */
#define FAULT_FIRST_HOLDS_NOTHING 1 /* the proxy may be freed between the two ends, and so forget the first */
#define FAULT_ENDS_ANOTHERS 2       /* the notice ends an attach that the second handle's reader has made */
#define FAULT_WITHHELD_IGNORED 3    /* a subscriber whose value is withheld does not attach */

byte fault, references, asking, done;
bit value, wanted, is_half_met, is_subscribed;

inline release() {
  d_step {
    assert(references > 0); references--;
    if
    :: references == 0 -> assert(!wanted); value = 0; is_half_met = 0; is_subscribed = 0 /* freed */
    :: else
    fi
  }
}

inline meet() {
  is_half_met = !is_half_met;
  references = references + (fault == FAULT_FIRST_HOLDS_NOTHING -> 0 : (is_half_met -> 1 : -1))
}

/* G2: the model may not end while a reader waits. */
inline read_or_drop() {
  if
  :: d_step { !value && !wanted -> wanted = 1; references++; asking++ }; value
  :: wanted -> value
  :: skip
  fi;
  release();
  done++
}

proctype Task() {
  d_step {
    references++; meet();
    is_subscribed = is_half_met && !value && !wanted; wanted = wanted || is_subscribed
  };
  read_or_drop()
}

proctype Other() {
  references++;
  read_or_drop()
}

proctype Notice() {
  bit ends;
  d_step { references++; meet(); ends = is_subscribed || fault == FAULT_ENDS_ANOTHERS; is_subscribed = 0 };
  if
  :: d_step { value = 1; wanted = wanted && !ends }; release()
  :: ends && fault != FAULT_WITHHELD_IGNORED -> asking++
  :: !ends || fault == FAULT_WITHHELD_IGNORED -> release()
  fi
}

proctype Answer() {
end:
  do
  :: d_step { asking > 0 -> asking--; assert(wanted && asking == 0); value = 1; wanted = 0 }; release()
  od
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    run Task(); run Other(); run Notice(); run Answer()
  };
  timeout;
  assert(done == 2 && references == 0 && !is_half_met) /* G2, G3 */
}
