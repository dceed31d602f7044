/* One checkpoint of three domains, taken while they work: cut.hpp, checkpointer.cpp and saver.cpp.
 * tests/unit/models checks it, and that every planted fault fails.
 *
 *   P, in domain 0, spawns T, which it may keep back, and later sets v, whose home is domain 1.
 *   T, in domain 2, is sent v, may overwrite its arguments, and sets w. Until it starts, domain 0 may steal it.
 *   F, in domain 1, runs without waiting, and then forwards v or awaits it, to set u.
 *   v is freed once both have let it go. The job's result holds w and u.
 *
 * The cut may pass any of them as it runs; see bookmark.hpp.
 * The check knows nothing of epochs: a restore from what was saved must set each needed promise exactly once.
 */
#define FAULT_NO_ARMING 1             /* the new epoch opens before every domain is armed */
#define FAULT_UNSTAMPED_MESSAGES 2    /* a message does not bring its sender's epoch */
#define FAULT_FORWARD_NEWER_VALUE 3   /* an old segment passes on a value that it loads from shared memory */
#define FAULT_AWAIT_IN_OLD_EPOCH 4    /* an await that does not suspend keeps its epoch */
#define FAULT_SETS_UNCOUNTED 5        /* the drain does not wait for sets in flight */
#define FAULT_UNSENT_IGNORED 6        /* nor for those posted and not yet sent */
#define FAULT_FREE_BEFORE_SAVE 7      /* a value of the old epoch is freed before the scan */
#define FAULT_OVERTAKEN_UNRECORDED 8  /* a task of the old epoch runs in the new one unsaved */
#define FAULT_PASSED_UNRECORDED 9     /* a running task goes on in the new epoch unsaved */
#define FAULT_EFFECTS_FORGOTTEN 10    /* its record leaves out what it has done */
#define FAULT_KEPT_SPAWN_LEFT 11      /* a spawn that it has kept back is not sent for it */
#define FAULT_PASSED_OVERWRITTEN 12   /* it is saved although it has overwritten its arguments */

#define OLD 1
#define NEW 2

#define P 0
#define T 1
#define F 2
/* Task t sets value t. */
#define V 0
#define W 1
#define U 2

#define ABSENT 0
#define QUEUED 1
#define RUNNING 2
#define WAITING 3

/* Stages of a message. */
#define POSTED 1
#define FLYING 2
#define KEPT 3

typedef Message {
  byte stage;
  byte effect_epoch;
  byte sender_epoch
};

byte fault;
byte epoch[3];
bit armed[3];
byte sent[3], landed[3]; /* of the old epoch */

byte state[3], place[3], task_epoch[3], running_in[3]; /* by task */
byte value_epoch[3], home[3];                          /* by value; the epoch is 0 while it is unset or freed */
bit v_set, v_copied, stolen, spawned, overwritten;
byte v_holders = 2;
Message spawn, set, copy, release;

byte saved_task[3], overtaken[3], saved_value[3];
bit saved_as_spawned, saved_overwritten;

/* The waves. Each domain is asked, and answers, in its own time. */
#define ARM 1
#define DRAIN 2
#define SAVE 3
byte wave, answers, sum_sent, sum_landed;
bit asked[3];

inline hear(message, d) {
  message.stage = 0;
  epoch[d] = (message.sender_epoch > epoch[d] && fault != FAULT_UNSTAMPED_MESSAGES -> message.sender_epoch : epoch[d])
}

inline fly(message, d) { message.stage = FLYING; message.sender_epoch = epoch[d] }

/* save_if_overtaken */
inline overtake(t) {
  overtaken[t] = overtaken[t] + (armed[place[t]] && epoch[place[t]] == NEW && task_epoch[t] == OLD &&
                                 fault != FAULT_OVERTAKEN_UNRECORDED)
}

/* Worker::claim */
inline claim(t) { overtake(t); running_in[t] = epoch[place[t]]; task_epoch[t] = 0; state[t] = RUNNING }

inline finish(t) { value_epoch[t] = running_in[t]; state[t] = ABSENT }

#define counts(message) (message.effect_epoch == OLD)
#define sets_count (fault != FAULT_SETS_UNCOUNTED)
#define runs_old(t, d) (state[t] == RUNNING && place[t] == d && running_in[t] == OLD)
#define unsent_old(d) (d == 0 && ((spawn.stage == POSTED && counts(spawn)) || (set.stage == POSTED && counts(set))))

/* pass_running_task */
#define may_pass(t, d) (runs_old(t, d) && (t != T || !overwritten || fault == FAULT_PASSED_OVERWRITTEN))
inline pass(t) {
  overtaken[t] = overtaken[t] + (fault != FAULT_PASSED_UNRECORDED);
  running_in[t] = NEW
}

proctype Program() {
end:
  do
  :: d_step { state[P] == QUEUED -> claim(P) }
  :: d_step { state[P] == RUNNING && !spawned -> spawned = 1; spawn.stage = KEPT; spawn.effect_epoch = running_in[P] }
  :: d_step { spawn.stage == KEPT -> spawn.stage = POSTED }
  :: d_step {
       state[P] == RUNNING && spawned && spawn.stage != KEPT -> state[P] = ABSENT;
       set.stage = POSTED; set.effect_epoch = running_in[P]
     }
  :: d_step { spawn.stage == POSTED -> fly(spawn, 0); sent[0] = sent[0] + counts(spawn) }
  :: d_step { set.stage == POSTED -> fly(set, 0); sent[0] = sent[0] + (counts(set) && sets_count) }
  :: d_step {
       spawn.stage == FLYING -> hear(spawn, place[T]);
       state[T] = QUEUED; task_epoch[T] = spawn.effect_epoch; landed[place[T]] = landed[place[T]] + counts(spawn)
     }
  :: d_step {
       set.stage == FLYING -> hear(set, 1);
       v_set = 1; value_epoch[V] = set.effect_epoch; landed[1] = landed[1] + (counts(set) && sets_count)
     }

  :: d_step { v_set && state[T] == QUEUED && !v_copied && !copy.stage -> fly(copy, 1) }
  :: d_step { copy.stage == FLYING -> hear(copy, place[T]); v_copied = 1 }
  /* Balancer::give */
  :: d_step {
       state[T] == QUEUED && v_copied && !stolen -> overtake(T);
       stolen = 1; v_copied = 0; state[T] = ABSENT; task_epoch[T] = 0; place[T] = 0;
       spawn.effect_epoch = epoch[2]; fly(spawn, 2); sent[2] = sent[2] + counts(spawn)
     }
  :: d_step { state[T] == QUEUED && v_copied -> claim(T) }
  :: d_step { state[T] == RUNNING && !overwritten -> overwritten = 1 }
  /* A stolen task's own set goes home as P's does, so here its result moves with it. */
  :: d_step { state[T] == RUNNING -> overwritten = 0; home[W] = place[T]; finish(T); fly(release, place[T]) }
  :: d_step { release.stage == FLYING -> hear(release, 1); v_holders-- }

  :: d_step { state[F] == QUEUED -> claim(F) }
  /* Worker::forward */
  :: d_step {
       state[F] == RUNNING && v_set && (epoch[1] == running_in[F] || fault == FAULT_FORWARD_NEWER_VALUE) ->
       finish(F); v_holders--
     }
  /* Worker::continue_coroutine, which ends one segment and begins the next without a pause. */
  :: d_step {
       state[F] == RUNNING && v_set && running_in[F] != epoch[1] ->
       if
       :: fault != FAULT_AWAIT_IN_OLD_EPOCH -> task_epoch[F] = running_in[F]; claim(F)
       :: else
       fi;
       finish(F); v_holders--
     }
  :: d_step { state[F] == RUNNING -> state[F] = WAITING; task_epoch[F] = running_in[F] }
  :: d_step { state[F] == WAITING && v_set -> claim(F); finish(F); v_holders-- }

  /* ThreadContext::recycle */
  :: d_step {
       v_holders == 0 && value_epoch[V] != 0 &&
       (!armed[1] || value_epoch[V] == NEW || fault == FAULT_FREE_BEFORE_SAVE) -> value_epoch[V] = 0
     }
  od
}

proctype Agent(byte d) {
  byte i;
end:
  do
  :: d_step { asked[d] && wave == ARM -> asked[d] = 0; armed[d] = 1; answers++ }
  :: d_step { asked[d] && wave == DRAIN -> asked[d] = 0; armed[d] = 1; epoch[d] = NEW };
     /* Checkpointer::when_drained */
     do
     :: d_step {
          may_pass(P, d) -> pass(P);
          saved_as_spawned = spawned && fault != FAULT_EFFECTS_FORGOTTEN;
          spawn.stage = (spawn.stage == KEPT && fault != FAULT_KEPT_SPAWN_LEFT -> POSTED : spawn.stage)
        }
     :: d_step { may_pass(T, d) -> pass(T); saved_overwritten = overwritten }
     :: d_step { may_pass(F, d) -> pass(F) }
     :: d_step {
          !runs_old(P, d) && !runs_old(T, d) && !runs_old(F, d) && (!unsent_old(d) || fault == FAULT_UNSENT_IGNORED) ->
          sum_sent = sum_sent + sent[d]; sum_landed = sum_landed + landed[d]; answers++
        };
        skip;
        break
     od
  :: d_step { asked[d] && wave == SAVE -> asked[d] = 0 };
     /* Saver::scan, a cell at a time. */
     do
     :: d_step {
          i < 3 ->
          saved_value[i] = saved_value[i] + (home[i] == d && value_epoch[i] == OLD);
          if
          :: place[i] == d && task_epoch[i] == OLD -> saved_task[i]++; task_epoch[i] = NEW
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
  d_step { wave = inquiry; answers = 0; sum_sent = 0; sum_landed = 0; asked[0] = 1; asked[1] = 1; asked[2] = 1 };
  answers == 3
}

#define kept(t) (saved_task[t] + overtaken[t])

init {
  atomic {
    c_code { now.fault = atoi(getenv("FAULT")); };
    epoch[0] = OLD; epoch[1] = OLD; epoch[2] = OLD;
    place[P] = 0; place[T] = 2; place[F] = 1;
    home[V] = 1; home[W] = 2; home[U] = 1;
    state[P] = QUEUED; task_epoch[P] = OLD;
    state[F] = QUEUED; task_epoch[F] = OLD;
    run Program(); run Agent(0); run Agent(1); run Agent(2)
  };
  if
  :: fault != FAULT_NO_ARMING -> ask(ARM)
  :: else
  fi;
again:
  skip;
  ask(DRAIN);
  if
  :: sum_sent != sum_landed -> goto again
  :: else -> ask(SAVE)
  fi;

  assert(kept(P) <= 1 && !saved_overwritten);
  assert((kept(P) && !saved_as_spawned) + kept(T) + saved_value[W] == 1);
  assert(kept(F) + saved_value[U] == 1);
  /* If P runs again, nothing that has seen its first run's v may be left. */
  assert(kept(P) == 0 || saved_value[V] + saved_value[W] + saved_value[U] == 0);
  assert(kept(P) == 1 || kept(T) + kept(F) == 0 || saved_value[V] == 1)
}
