/* One relay window, which two promises, P and Q, both hash to.
 *
 * Two children attach through it for P. So does a third for P or Q, or else a task at the relay reads P. The relay's
 * parent is the home. Every chain and completion is a process, so nothing orders them. attach.pml has the races
 * inside a home and a proxy, so here each of their operations is one step.
 *
 * A share of weight is a bit that both ends toggle. A relay has no weight of its own: its children's covers it.
 */
#define FAULT_PINNED_ONLY_BY_USERS 1  /* an window that lingers does not hold its copy */
#define FAULT_RELEASE_TURNED_AWAY 2   /* a release meets a collision, and its "go up" finds no proxy */
#define FAULT_CHILDREN_FORGOTTEN 3    /* the relay releases before its children, so each release climbs the tree */
#define FAULT_KEY_BEFORE_USERS 4      /* a child looks at `key` before it raises `users` */
#define FAULT_CLOSING_STORES_ZERO 5   /* closing ends by a store, not a subtraction */
#define FAULT_BOUNCE_IS_SILENT 6      /* a child that is turned away does not notify at zero */
#define FAULT_RELEASE_SKIPS_RELAY 7   /* a child that attached by the tree releases straight to the home */
#define FAULT_OPENER_UNGUARDED 8      /* the completion that waits on the proxy has no reference of its own */
#define FAULT_LENT_KEPT 9             /* closing does not settle `lent` */
#define FAULT_CLOSING_READS_HOME 10   /* a refusing window's proxy may have outlived its home */

#define P 1
#define Q 2
#define REFUSED 3 /* in place of a value */
#define CHILDREN 3
#define flag(n) (1 << (n))
#define LOCAL 3 /* the relay's own task, as a share and as a waiter */
#define WINDOW 16
#define SET 128
#define CLOSING 64

local byte fault; /* constant after `init`, so reading it is no race */

/* By promise: the home, and the relay's proxy. A value is its promise's number. */
bit is_set[3];
byte home_weight[3];
byte proxy_state[3], references[3], weight[3];
short children[3];
bit attached[3];
#define freed(p) (home_weight[p] == 0)

/* The window. */
byte key, users, state, value, readers, lent;

/* In flight, and completions. */
byte opened, zeros, window_woken, answer[CHILDREN], leaving, release_up[3];
bit local_woken, refuses;

/* For the checks. */
byte served[3], taken, done;

inline leave(notifies) { d_step { users--; zeros = zeros || (users == 0 && notifies) } }

/* An attach at the home, whose answer needs the cell. */
inline read_at_home(p) { d_step { is_set[p] -> assert(!freed(p)) } }

proctype Child(byte c, p) {
  byte u, k;
  bit counted, refused;
  if
  :: fault == FAULT_KEY_BEFORE_USERS ->
     d_step { k = key; key = (key == 0 -> p : key) };
     d_step { u = users & CLOSING; users++ }
  :: else ->
     d_step { u = users & CLOSING; users++ }; /* 1 */
     if
     :: !u -> d_step { k = key; key = (key == 0 -> p : key) } /* 2 */
     :: else
     fi
  fi;
  if
  :: u || (k != 0 && k != p) -> /* 3 */
     leave(fault != FAULT_BOUNCE_IS_SILENT);
     d_step { u = 0; k = 0 };
     read_at_home(p)
  :: else ->
     d_step { opened = (k == 0 -> p : opened); k = 0 }; /* 4 */
     lent = lent ^ flag(c);                             /* 5 */
     if
     :: d_step { state != SET -> state = state | flag(c) }
     :: state == SET -> d_step { assert(value == p || value == REFUSED); answer[c] = value }
     fi;
     /* The bytes are not copied, so they must last until they have landed. */
     if
     :: d_step {
          answer[c] != 0 && answer[c] != REFUSED -> assert(answer[c] == p && value == p); /* G1 */
          answer[c] = 0; served[p] = served[p] | flag(c)
        };
        d_step { taken = taken ^ flag(c); leaving++; counted = 1 }
     :: d_step { answer[c] == REFUSED -> answer[c] = 0; taken = taken ^ flag(c); refused = 1 };
        leave(1);
        read_at_home(p)
     fi
  fi;

  /* The release: a delivery to the relay, and its completion. */
  d_step {
    served[p] = served[p] & ~flag(c);
    if
    :: fault == FAULT_RELEASE_TURNED_AWAY && ((users & CLOSING) || (key != 0 && key != p))
    :: fault == FAULT_RELEASE_SKIPS_RELAY || refused -> home_weight[p] = home_weight[p] ^ flag(c); children[p] = children[p] - counted
    :: else -> weight[p] = weight[p] ^ flag(c); children[p] = children[p] - counted
    fi;
    counted = 0; refused = 0; done++
  }
}

/* The chain by which a child says that its copy has landed, and has itself counted. */
proctype Leave() {
end:
  do
  :: atomic { leaving -> leaving--; readers++ }; leave(1)
  od
}

inline want(p) {
  d_step {
    assert(references[p] != 0);
    references[p] = references[p] + !attached[p]; attached[p] = 1
  }
}

/* The completion of step 4. The window holds the proxy until it closes. */
proctype Open() {
  byte p;
end:
  do
  :: d_step { opened -> p = opened; opened = 0; references[p] = references[p] + 1 + (fault != FAULT_OPENER_UNGUARDED) };
     if
     :: d_step { proxy_state[p] == SET -> window_woken = p }
     :: d_step { proxy_state[p] != SET -> proxy_state[p] = proxy_state[p] | WINDOW }; want(p)
     fi;
     d_step { references[p] = references[p] - (fault != FAULT_OPENER_UNGUARDED); p = 0 }
  od
}

/* The window is set as a home would be. */
proctype Publish() {
  byte list, c;
end:
  do
  :: d_step { window_woken -> assert(key == window_woken); value = (refuses -> REFUSED : window_woken); window_woken = 0; refuses = 0 };
     d_step { list = state; state = SET };
     d_step {
       for (c : 0 .. CHILDREN - 1) { answer[c] = (list & flag(c) -> value : answer[c]) };
       c = 0; list = 0
     }
  od
}

/* The relay's own attach. A large value is passed on while the relay is still pulling it. */
proctype Upward(byte p) {
end:
  do
  :: attached[p] -> read_at_home(p);
     if
     :: d_step {
          window_woken = (proxy_state[p] & WINDOW -> p : window_woken);
          local_woken = local_woken || (proxy_state[p] & flag(LOCAL));
          proxy_state[p] = SET; attached[p] = 0
        };
        d_step { assert(!freed(p)); references[p]-- } /* G3: the last piece */
     /* It has no room, and sends its children on to the home. */
     :: d_step {
          p == P && proxy_state[p] == WINDOW ->
          window_woken = p; refuses = 1; proxy_state[p] = 0; attached[p] = 0; references[p]--
        }
     fi
  od
}

/* After a notice of zero, and a linger of any length. */
proctype Close() {
  byte p;
end:
  do
  :: d_step { zeros && users != 0 -> zeros = 0 }
  :: d_step { zeros && users == 0 -> zeros = 0; users = CLOSING };
     p = key;
     if
     :: p != 0 ->
        d_step { children[p] = children[p] + readers; readers = 0 };
        d_step { assert(lent == taken); taken = 0; lent = (fault == FAULT_LENT_KEPT -> lent : 0) };
        d_step { assert(state == SET); state = 0 };
        value = 0;
        key = 0;
        d_step { assert(fault != FAULT_CLOSING_READS_HOME || !freed(p)); references[p]--; p = 0 }
     :: else
     fi;
     users = (fault == FAULT_CLOSING_STORES_ZERO -> 0 : users - CLOSING)
  od
}

proctype Local() {
  if
  :: proxy_state[P] == SET
  :: d_step { proxy_state[P] != SET -> proxy_state[P] = proxy_state[P] | flag(LOCAL) }; want(P); local_woken
  fi;
  d_step { references[P]--; local_woken = 0; done++ }
}

inline proxy_steps(p) {
  if
  :: d_step { !is_set[p] -> is_set[p] = 1 }
  /* Eviction, of a proxy's copy or a cached one. */
  :: d_step {
       proxy_state[p] == SET && p == P && !evicted -> evicted = 1; proxy_state[p] = 0;
       value = (fault == FAULT_PINNED_ONLY_BY_USERS && key == p && users == 0 -> 0 : value)
     }
  /* One release goes up for all the children that it has served. */
  :: d_step {
       references[p] == 0 && weight[p] != 0 && (children[p] == 0 || fault == FAULT_CHILDREN_FORGOTTEN) ->
       assert(served[p] == 0);
       release_up[p] = release_up[p] ^ weight[p]; weight[p] = 0
     }
  :: d_step { release_up[p] -> assert(!freed(p)); home_weight[p] = home_weight[p] ^ release_up[p]; release_up[p] = 0 }
  fi
}

proctype Rest() {
  bit evicted;
end:
  do
  :: proxy_steps(P)
  :: proxy_steps(Q)
  od
}

init {
  byte expected = CHILDREN;
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    run Rest(); run Leave(); run Open(); run Publish(); run Close(); run Upward(P); run Upward(Q);
    home_weight[P] = flag(0) | flag(1);
    run Child(0, P); run Child(1, P);
    if
    :: home_weight[P] = home_weight[P] | flag(2); is_set[Q] = 1; run Child(2, P)
    :: home_weight[Q] = flag(2); run Child(2, Q)
    :: home_weight[P] = home_weight[P] | flag(LOCAL); weight[P] = flag(LOCAL); references[P] = 1; is_set[Q] = 1; run Local()
    fi
  };
  timeout;
  assert(done == expected);                                                    /* G2 */
  assert(freed(P) && freed(Q) && references[P] + references[Q] == 0);          /* G3 */
  assert(key == 0 && users == 0 && lent == 0 && children[P] == 0 && children[Q] == 0)
}
