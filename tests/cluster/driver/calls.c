/* Uses and misuses the C API, and prints what comes of each. test_languages.py has the right answers. */
#include <pthread.h>
#include <stdio.h>
#include <troth/troth.h>

#define TASK(name) static void name(int count, const troth_handle* arguments, troth_handle* result)
#define CALL(result, name, ...)                                                          \
  troth_call(result, name, sizeof((troth_handle[]){__VA_ARGS__}) / sizeof(troth_handle), \
             (troth_handle[]){__VA_ARGS__})

static troth_handle number(double value) { return troth_array(TROTH_DOUBLE, &value, 1); }

TASK(sum) {
  double total = 0;
  for (int i = 0; i < count; ++i) {
    const double* terms = troth_view(arguments[i], TROTH_DOUBLE, TROTH_ANY);
    for (int64_t k = 0, size = terms != NULL ? troth_count(arguments[i]) : 0; k < size; ++k)
      total += terms[k];
  }
  *result = number(total);
}
TASK(fulfil) { troth_set(arguments[0], arguments[1]); }
TASK(pass_on) { troth_copy(result, arguments[0]); }
TASK(refuse) { troth_fail("the pivot is zero"); }
static void* refuse_here(void* unused) {
  troth_fail("the pivot is zero");
  return unused;
}
static void* view_here(void* argument) {
  return (void*)troth_view(*(const troth_handle*)argument, TROTH_DOUBLE, 1);
}
TASK(delegate) {
  pthread_t thread;
  pthread_create(&thread, NULL, count == 1 ? refuse_here : view_here, (void*)arguments);
  pthread_join(thread, NULL);
  troth_copy(result, arguments[0]);
}
TASK(peek) { troth_count(arguments[0]); }
TASK(stray) { troth_call(result, "absent", 0, NULL); }
/* Its reader is spawned first. With no argument, nobody sets the promise. */
TASK(promised) {
  troth_handle promise = {0}, future = {0}, setter = {0};
  troth_promise(&promise, &future, "pivot");
  CALL(&future, "pass_on", troth_unread(future));
  CALL(result, "sum", future, number(1));
  if (count == 1) CALL(&setter, "fulfil", promise, arguments[0]);
}

static void show(const char* what, troth_handle handle) {
  double value;
  if (troth_get(handle, TROTH_DOUBLE, &value, 1) == 0)
    printf("%s: %g\n", what, value);
  else
    printf("%s: %s\n", what, troth_error());
}
#define SHOW(what, ...) (CALL(&answer, __VA_ARGS__), show(what, answer))

int main(int argc, char** argv) {
  troth_register("sum", sum, TROTH_ANY);
  troth_register("fulfil", fulfil, 2);
  troth_register("pass_on", pass_on, 1);
  troth_register("refuse", refuse, 1);
  troth_register("delegate", delegate, TROTH_ANY);
  troth_register("peek", peek, 1);
  troth_register("stray", stray, 1);
  troth_register("promised", promised, TROTH_ANY);
  if (troth_register("sum", peek, 1) != 0 && troth_start(argc, argv) == 0)
    printf("twice: %s\n", troth_error());
  if (troth_register("late", sum, 1) != 0) printf("late: %s\n", troth_error());

  troth_handle answer = {0}, array = {0}, kept = {0};
  if (argc > 1) {
    SHOW("view", "delegate", number(1), number(2));
    return troth_finish() != 0;
  }
  double* elements = troth_allocate(&array, TROTH_DOUBLE, 100000);
  for (int i = 0; i < 100000; ++i) elements[i] = 1;
  CALL(&kept, "pass_on", array);
  elements[0] = 6;
  SHOW("before the write", "sum", kept);
  SHOW("after the write", "sum", troth_move(&array), troth_array(TROTH_DOUBLE, NULL, 0));
  show("moved", array);
  show("size", kept);
  if (troth_view(kept, TROTH_FLOAT, TROTH_ANY) == NULL) printf("type: %s\n", troth_error());
  SHOW("promise", "promised", number(41));
  troth_call(&answer, "promised", 0, NULL);
  show("unset", answer);
  SHOW("argument", "sum", number(1), troth_array(TROTH_INT32, &argc, 1));
  SHOW("passed on", "sum", answer);
  SHOW("own", "refuse", kept);
  SHOW("wait", "peek", troth_unread(kept));
  SHOW("unknown in a task", "stray", kept);
  SHOW("unknown", "smu", kept);
  SHOW("count", "fulfil", kept);
  SHOW("huge", "sum", troth_array(TROTH_DOUBLE, &argc, INT64_MAX));
  const troth_handle stale = kept;
  troth_release(&kept);
  SHOW("stale", "sum", stale);
  if (troth_promise(&kept, &answer, "none") != 0) printf("driver's promise: %s\n", troth_error());
  SHOW("thread", "delegate", number(1));
  return troth_finish() != 0;
}
