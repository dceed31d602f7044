/* Troth for C: tasks as functions over arrays. See docs/programs/c-and-fortran.md.
 *
 * A call that fails returns -1 or NULL, and troth_error() says why. In a task, the first such error also
 * becomes the task's result, whatever the function does afterwards. */
#ifndef TROTH_TROTH_H
#define TROTH_TROTH_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* The type of an array's elements. */
enum {
  TROTH_BYTE = 1,
  TROTH_INT32,
  TROTH_INT64,
  TROTH_FLOAT,
  TROTH_DOUBLE,
  TROTH_COMPLEX_FLOAT,
  TROTH_COMPLEX_DOUBLE
};
/* In place of a count. */
enum { TROTH_ANY = -1 };

/* Names an array, a future or a promise. Start one as {0}, which is empty: a call that stores to a handle
 * releases what it held. A task's handles are released when it returns. */
typedef struct troth_handle {
  uint64_t id;
} troth_handle;

/* It may store an array or a future to `result`. */
typedef void troth_function(int count, const troth_handle* arguments, troth_handle* result);

/* Call these first in main(), before MPI_Init. In the processes that run tasks, troth_start never returns. */
int troth_register(const char* name, troth_function* function, int arguments);
int troth_let_linger(const char* name); /* see docs/programs/long-tasks.md */
int troth_start(int argc, char** argv);
/* Waits for every call, and ends the job. So does exit(0). */
int troth_finish(void);

/* troth_call(&result, name, count, arguments) makes a task, in main() or in another task, and gives its
 * future. The task starts when its futures are set, and gets their arrays. A promise is moved to it. */
#define troth_call(...) troth_call_at(__VA_ARGS__, __FILE__, __LINE__)
int troth_call_at(troth_handle* result, const char* name, int count, const troth_handle* arguments,
                  const char* file, int line);

/* These three give a temporary, which the next troth_call, troth_set or troth_copy that gets it releases. */
troth_handle troth_array(int type, const void* elements, int64_t count); /* a copy of them */
troth_handle troth_move(troth_handle* from);    /* empties it; write no more through its pointer */
troth_handle troth_unread(troth_handle future); /* the task gets the future itself, and does not wait */

/* Stores a new array, and returns its elements, which are not initialised. */
void* troth_allocate(troth_handle* array, int type, int64_t count);

/* These three read an array. In main() they also take a future, and wait for it. */
int troth_get(troth_handle from, int type, void* elements, int64_t count);
const void* troth_view(troth_handle from, int type, int64_t count); /* valid until the handle is released */
int64_t troth_count(troth_handle of);

/* Only a task has promises. One that is released unset gives its readers an error. */
#define troth_promise(...) troth_promise_at(__VA_ARGS__, __FILE__, __LINE__)
int troth_promise_at(troth_handle* promise, troth_handle* future, const char* label, const char* file,
                     int line);
int troth_set(troth_handle promise, troth_handle array);

int troth_copy(troth_handle* to, troth_handle from);
int troth_release(troth_handle* handle);

/* Makes this the running task's error. The function should then return. */
void troth_fail(const char* message);
/* In a task its first error, and otherwise this thread's latest. It is "" if there is none. */
const char* troth_error(void);

#ifdef __cplusplus
}
#endif

#endif
