/* calls.cpp through the C API; see docs/programs/c-and-fortran.md. It checks every answer. */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <troth/troth.h>

#define TASK(name) static void name(int count, const troth_handle* arguments, troth_handle* result)

static troth_handle word(int64_t value) { return troth_array(TROTH_INT64, &value, 1); }
static int64_t get(troth_handle from) {
  int64_t value = -1;
  troth_get(from, TROTH_INT64, &value, 1);
  return value;
}

TASK(add) { *result = word(get(arguments[0]) + (count == 2 ? get(arguments[1]) : 1)); }
TASK(keep) { troth_copy(result, arguments[0]); }
TASK(last_of) {
  const int64_t* array = troth_view(arguments[0], TROTH_INT64, TROTH_ANY);
  if (array != NULL) *result = word(array[troth_count(arguments[0]) - 1]);
}

static void check(int is_right) {
  if (!is_right) exit(fprintf(stderr, "a wrong answer. %s\n", troth_error()) != 0);
}
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}
static int compare(const void* left, const void* right) {
  return (*(const double*)left > *(const double*)right) - (*(const double*)left < *(const double*)right);
}

int main(int argc, char** argv) {
  troth_register("add", add, TROTH_ANY);
  troth_register("keep", keep, 1);
  troth_register("last_of", last_of, 1);
  troth_start(argc, argv);
  troth_handle chains[16] = {{0}}, answer = {0}, array = {0};
  for (int k = 0; k < 16; ++k) troth_call(&chains[k], "add", 1, (troth_handle[]){word(0)});
  check(get(chains[0]) == 1);

  const int calls = 1000000;
  double start = now();
  for (int i = 0; i < calls; ++i)
    troth_call(&chains[i % 16], "add", 2, (troth_handle[]){chains[i % 16], word(2)});
  for (int k = 0; k < 16; ++k) check(get(chains[k]) == 1 + calls / 8);
  printf("%d calls, not awaited: %.0f a second\n", calls, calls / (now() - start));

  static double trips[20000];
  int done = 0;
  for (double spent = 0; spent < 2 && done < 20000; spent += trips[done++]) {
    start = now();
    troth_call(&answer, "add", 1, (troth_handle[]){word(done)});
    check(get(answer) == done + 1);
    trips[done] = now() - start;
  }
  qsort(trips, done, sizeof *trips, compare);
  printf("a call and its get: median %.1f us\n", 1e6 * trips[done / 2]);

  const int64_t megabytes = argc > 1 ? atoi(argv[1]) : 1000, count = megabytes * 125000;
  int64_t* elements = troth_allocate(&array, TROTH_INT64, count);
  for (int64_t i = 0; i < count; ++i) elements[i] = i + 1;
  start = now();
  troth_call(&array, "keep", 1, (troth_handle[]){troth_move(&array)});
  troth_call(&answer, "last_of", 1, &array);
  check(get(answer) == count);
  const double middle = now();
  const int64_t* back = troth_view(array, TROTH_INT64, count);
  const double end = now();
  for (int64_t i = 0; i < count; ++i) check(back[i] == i + 1);
  printf("an array of %d MB: %.2f GB/s in, %.2f GB/s out\n", (int)megabytes,
         1e-3 * megabytes / (middle - start), 1e-3 * megabytes / (end - middle));
  return 0;
}
