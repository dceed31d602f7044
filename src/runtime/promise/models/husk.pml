/* A copy that is made from a husk: `borrowed`.
 *
 * Domain 0 is the home of an outer promise, whose value holds an inner one. The relay has cached a husk, and has no
 * weight. Its child has a handle, attaches there, and releases straight to the home, as one does that was sent past its
 * own parent. The relay may serve it or refuse it, and may be sent a task of its own that reads the value.
 *
 * A share of weight is a bit that both ends toggle. Each message is a process, so they arrive in any order.
 */
#define FAULT_WINDOW_HAS_NO_WEIGHT 1 /* the child leaves none at the relay */
#define FAULT_TOLD_APART 2           /* the seed and the weight go in two messages */
#define FAULT_NOT_TOLD 3             /* the home never hears of the seed */

#define CHILDS 1
#define TASKS 2
#define LENT 4

local byte fault;

/* The home. */
byte outer = CHILDS, inner, told, handles;
bit outer_freed, inner_freed;

/* The relay's proxies. */
byte references, weight, borrowed, inner_weight, seed = 8;
bit has_copy;

inline free_inner_if_unheld() {
  if
  :: outer_freed && inner == 0 -> assert(handles == 0); inner_freed = 1 /* G3 */
  :: else
  fi
}

proctype ReleaseOuter(byte share, seeds) {
  d_step {
    assert(!outer_freed);
    told = told ^ seeds; outer = outer ^ share;
    if
    :: outer == 0 -> outer_freed = 1; inner = inner ^ told; free_inner_if_unheld()
    :: else
    fi
  }
}

proctype ReleaseInner(byte share) {
  d_step { assert(!inner_freed); inner = inner ^ share; free_inner_if_unheld() }
}

inline fill_from_husk() {
  d_step {
    if
    :: !has_copy ->
       assert(!inner_freed);
       borrowed = borrowed ^ (fault == FAULT_NOT_TOLD -> 0 : seed);
       inner_weight = inner_weight ^ seed; seed = 2 * seed; has_copy = 1; handles++
    :: else
    fi
  }
}

/* The last reference leaves only the husk. */
inline drop_reference() {
  atomic {
    references--;
    if
    :: references == 0 ->
       handles = handles - has_copy; has_copy = 0;
       if
       :: fault == FAULT_TOLD_APART -> run ReleaseOuter(0, borrowed); run ReleaseOuter(weight, 0)
       :: else -> run ReleaseOuter(weight, borrowed)
       fi;
       run ReleaseInner(inner_weight);
       weight = 0; borrowed = 0; inner_weight = 0
    :: else
    fi
  }
}

proctype Task() {
  d_step { references++; weight = weight ^ TASKS };
  fill_from_husk();
  drop_reference()
}

#define LEFT (fault == FAULT_WINDOW_HAS_NO_WEIGHT -> 0 : LENT)

proctype Child(bit is_served) {
  handles = handles + is_served;
  run ReleaseOuter(CHILDS ^ LEFT, 0);
  if
  :: is_served -> atomic { handles--; run ReleaseInner(LENT) }
  :: else
  fi
}

proctype Window() {
  bit is_served;
  references++;
  fill_from_husk();
  if
  :: is_served = 1
  :: skip
  fi;
  run Child(is_served);
  d_step { weight = weight ^ LEFT; inner_weight = inner_weight ^ (is_served -> LENT : 0) };
  drop_reference()
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    run Window();
    if
    :: outer = outer ^ TASKS; run Task()
    :: skip
    fi
  };
  timeout;
  assert(outer_freed && inner_freed)
}
