/* One promise between three domains: exchange.cpp and directory.cpp, with each handler as one step.
 * cell.pml has the races inside a domain. tests/models checks both, and that every planted fault fails.
 *
 * Domain 0 is the home, 1 a relay and 2 a leaf beneath it. The promise is made in 0 or 1. Tasks pass its future
 * and the right to set it between any domains, wait, and drop. Messages arrive in any order.
 *
 * A random weight is stood in for by a power of 8 that no other holder ever uses, so sums are zero exactly when
 * random ones would be.
 */
#define FAULT_LOST_WAKEUP 1        /* the agent does not look again when a subscriber comes after the set */
#define FAULT_PLAIN_COUNTS 2       /* every share of weight is 1, so a release can overtake and free early */
#define FAULT_NO_GENERATION 3      /* a slot is trusted although it has been reused */
#define FAULT_EVICT_AT_RELAY 4     /* a copy is evicted while the agent has yet to serve its children */
#define FAULT_SET_WITHOUT_WEIGHT 5 /* the setter's release can overtake its set */
#define FAULT_NO_RECHECK 6         /* the home ignores a setter that has evicted its own copy */
#define FAULT_STILL_WANTED 7       /* an evicted proxy never asks again */

#define PASSES 2 /* of the future, in all */
#define EVICTIONS 1
#define DIRECT_READERS 1
#define ROOM 9

#define HOME 0
#define NOBODY 3
#define parent(d) (d - 1)

/* Topics. An attach has three routes, and a release says whether it leaves a relay. */
#define FUTURE 0
#define DUTY 1
#define SET 2
#define VALUE 3
#define ATTACH_DIRECT 4
#define ATTACH_TREE 5
#define ATTACH_AS_CHILD 6
#define RELEASE 7
#define RELEASE_CHILD 8
#define REDIRECT 9
#define RECHECK 10

typedef Cell {
  int weight;
  unsigned era : 3;     /* how often this domain has given away weight that it had split */
  bit split;
  unsigned futures : 2; /* in tasks that have not waited */
  unsigned waiters : 2;
  unsigned woken : 2;
  unsigned fetches : 2; /* commands, as are the next two */
  bit publish;
  bit send_home;
  bit duty; /* a task here has the right to set */
  bit exists;
  bit is_set;
  bit wanted;
  bit waiting;
  bit wide;
  bit relayed; /* its parent counts it as a child */
  short children;
  unsigned subscribers1 : 2;
  unsigned subscribers2 : 2
};

Cell cell[3];
byte fault, creator, passes, duty_passes, evictions, direct_readers, setter = NOBODY;
bit home_freed;

/* The creator's slot. Its generation is 0 while it holds the promise's first cell. */
bit slot_generation, slot_linked;

/* Messages in flight, sorted so that equal sets are equal states. */
short heads[ROOM];
int weights[ROOM];
byte flying;

/* Scratch, which is 0 between steps. */
byte at, topic, from, to, peer;
short head;
int share;

#define has_handles(d) (cell[d].futures + cell[d].waiters + cell[d].woken + cell[d].duty > 0)
#define referenced(d) (has_handles(d) || cell[d].fetches || cell[d].send_home || cell[d].waiting)

inline post(what, source, target, is_wide) {
  head = ((what * 3 + source) * 3 + target) * 2 + (is_wide);
  assert(flying < ROOM);
  at = flying;
  do
  :: at > 0 && (heads[at - 1] > head || (heads[at - 1] == head && weights[at - 1] > share)) ->
     heads[at] = heads[at - 1]; weights[at] = weights[at - 1]; at--
  :: else -> break
  od;
  heads[at] = head; weights[at] = share; flying++;
  at = 0; head = 0; share = 0
}

/* Directory::write_handle */
inline send(what, source, target) {
  assert(cell[source].era < 4);
  share = (fault == FAULT_PLAIN_COUNTS -> 1 : 1 << 3 * (source == HOME -> 0 : 4 * source - 3 + cell[source].era));
  share = (fault == FAULT_SET_WITHOUT_WEIGHT && what == SET -> 0 : share);
  cell[source].weight = cell[source].weight - share;
  cell[source].split = (source != HOME);
  post(what, source, target, cell[source].wide)
}

/* Dataflow::want */
inline want(d) {
  if
  :: d != HOME && !cell[d].wanted -> cell[d].wanted = 1; cell[d].fetches++
  :: else
  fi
}

/* Dataflow::fill, or set at the home. */
inline fill(d) {
  assert(d != HOME || !cell[d].is_set);
  if
  :: !cell[d].is_set ->
     cell[d].is_set = 1;
     cell[d].woken = cell[d].woken + cell[d].waiters;
     cell[d].waiters = 0;
     cell[d].publish = cell[d].waiting
  :: else
  fi
}

/* Exchange::fetch */
inline fetch(d) {
  if
  :: !cell[d].is_set ->
     peer = (cell[d].wide -> parent(d) : HOME);
     topic = (!cell[d].wide -> ATTACH_DIRECT : (peer != HOME && !cell[d].relayed -> ATTACH_AS_CHILD : ATTACH_TREE));
     cell[d].relayed = cell[d].relayed || peer != HOME;
     send(topic, d, peer);
     peer = 0; topic = 0
  :: else
  fi
}

/* Exchange::subscribe */
inline subscribe(d, reader) {
  if
  :: cell[d].is_set && fault != FAULT_LOST_WAKEUP -> send(VALUE, d, reader)
  :: else ->
     cell[d].subscribers1 = cell[d].subscribers1 + (reader == 1);
     cell[d].subscribers2 = cell[d].subscribers2 + (reader == 2);
     cell[d].waiting = 1;
     want(d)
  fi
}

inline serve(d, reader, count) {
  do
  :: count > 0 ->
     count--;
     topic = (d == HOME && setter == reader -> RECHECK : VALUE);
     if
     :: topic == RECHECK && fault == FAULT_NO_RECHECK
     :: else -> send(topic, d, reader)
     fi
  :: else -> break
  od;
  topic = 0
}

inline destroy(d) {
  cell[d].exists = 0; cell[d].is_set = 0; cell[d].wanted = 0; cell[d].wide = 0;
  slot_linked = slot_linked && (d != creator || slot_generation != 0)
}

proctype Domain(byte d) {
end:
  do
  /* Tasks. A future that goes to many domains is marked wide. */
  :: d_step { cell[d].futures && passes < PASSES -> passes++; send(FUTURE, d, (d + 1) % 3) }
  :: d_step { cell[d].futures && passes < PASSES -> passes++; send(FUTURE, d, (d + 2) % 3) }
  :: d_step { cell[d].futures && passes < PASSES && d == creator && !cell[d].wide -> cell[d].wide = 1 }
  :: d_step { cell[d].duty && !duty_passes -> duty_passes++; cell[d].duty = 0; send(DUTY, d, (d == 2 -> 1 : 2)) }
  :: d_step { cell[d].duty -> cell[d].duty = 0; cell[d].send_home = (d != HOME); fill(d) }
  :: d_step { cell[d].futures -> cell[d].futures-- }
  :: d_step { cell[d].futures && !cell[d].is_set -> cell[d].futures--; cell[d].waiters++; want(d) }
  :: d_step { cell[d].woken && cell[d].is_set -> cell[d].woken-- }
  :: d_step { cell[d].woken && !cell[d].is_set -> cell[d].woken--; cell[d].waiters++; want(d) }

  /* The agent takes a command. */
  :: d_step { cell[d].fetches -> cell[d].fetches--; fetch(d) }
  :: d_step { cell[d].send_home -> cell[d].send_home = 0; send(SET, d, HOME) }
  :: d_step {
       cell[d].publish ->
       assert(cell[d].is_set);
       cell[d].publish = 0; cell[d].waiting = 0;
       serve(d, 1, cell[d].subscribers1);
       serve(d, 2, cell[d].subscribers2)
     }

  /* Directory::evict */
  :: d_step {
       d != HOME && cell[d].is_set && referenced(d) && evictions < EVICTIONS &&
       (!cell[d].waiting || fault == FAULT_EVICT_AT_RELAY) ->
       evictions++; cell[d].is_set = 0; cell[d].wanted = (fault == FAULT_STILL_WANTED && cell[d].wanted)
     }
  /* Directory::retire, which leaves a cached copy, and then uncache. */
  :: d_step {
       d != HOME && !referenced(d) && cell[d].children == 0 && (cell[d].weight != 0 || cell[d].relayed) ->
       share = cell[d].weight; cell[d].weight = 0; cell[d].era = cell[d].era + cell[d].split; cell[d].split = 0;
       peer = (cell[d].relayed || cell[d].wide -> parent(d) : HOME);
       post((cell[d].relayed -> RELEASE_CHILD : RELEASE), d, peer, peer != HOME);
       cell[d].relayed = 0; peer = 0;
       if
       :: !cell[d].is_set -> destroy(d)
       :: else
       fi
     }
  :: d_step {
       d != HOME && cell[d].exists && !referenced(d) && cell[d].children == 0 && cell[d].weight == 0 &&
       !cell[d].relayed -> destroy(d)
     }
  /* G3: when the home frees the promise, no handle is left anywhere, and no message names it. */
  :: d_step {
       d == HOME && cell[d].exists && !referenced(d) && cell[d].weight == 0 ->
       assert(!has_handles(1) && !has_handles(2) && flying == 0);
       home_freed = 1; destroy(d)
     }
  od
}

inline handle_message() {
  head = heads[at]; share = weights[at];
  flying--;
  do
  :: at < flying -> heads[at] = heads[at + 1]; weights[at] = weights[at + 1]; at++
  :: else -> break
  od;
  heads[flying] = 0; weights[flying] = 0; at = 0;
  topic = head / 18; from = head / 6 % 3; to = head / 2 % 3;

  /* Directory::find. Once the creator's first cell has gone, another promise has its slot. */
  if
  :: to == creator && !slot_linked -> slot_generation = 1; slot_linked = 1
  :: else
  fi;
  if
  :: to == creator && (slot_generation == 0 || fault == FAULT_NO_GENERATION) -> assert(slot_generation == 0) /* G1 */
  :: else
  fi;
  assert(!home_freed);
  cell[to].exists = 1;
  cell[to].weight = cell[to].weight + share;
  cell[to].wide = cell[to].wide || head % 2;
  head = 0; share = 0;

  if
  :: topic == FUTURE -> cell[to].futures++
  :: topic == DUTY -> cell[to].duty = 1
  :: topic == SET -> setter = from; fill(to)
  :: topic == VALUE -> fill(to)
  :: topic == RELEASE
  :: topic == RELEASE_CHILD -> cell[to].children--
  :: topic == REDIRECT || topic == RECHECK ->
     cell[to].wide = cell[to].wide || topic == REDIRECT;
     if
     :: cell[to].wanted -> fetch(to)
     :: else
     fi
  :: topic == ATTACH_DIRECT && direct_readers >= DIRECT_READERS -> cell[to].wide = 1; send(REDIRECT, to, from)
  :: else ->
     direct_readers = direct_readers + (topic == ATTACH_DIRECT);
     cell[to].children = cell[to].children + (topic == ATTACH_AS_CHILD);
     cell[to].wide = cell[to].wide || (topic != ATTACH_DIRECT && to != HOME);
     subscribe(to, from)
  fi;
  topic = 0; from = 0; to = 0
}

proctype Network() {
end:
  do
  :: atomic {
       flying > 0 ->
       do
       :: at + 1 < flying -> at++
       :: break
       od;
       skip;
       d_step { handle_message() }
     }
  od
}

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    if
    :: creator = 0
    :: creator = 1
    fi;
    cell[creator].exists = 1; cell[creator].futures = 1; cell[creator].duty = 1; slot_linked = 1;
    run Domain(0); run Domain(1); run Domain(2); run Network()
  };
  /* G2 and G3: once nothing more can happen, nobody waits and everything has been freed. */
  timeout;
  assert(home_freed && !cell[0].exists && !cell[1].exists && !cell[2].exists)
}
