/* Fibonacci numbers in C, by tasks that spawn tasks.
 *
 *   fib N */
#include <stdio.h>
#include <stdlib.h>
#include <troth/troth.h>

static troth_handle number(int64_t value) { return troth_array(TROTH_INT64, &value, 1); }

static void add(int count, const troth_handle* arguments, troth_handle* result) {
  int64_t sum = 0;
  for (int i = 0; i < count; ++i) {
    int64_t term;
    if (troth_get(arguments[i], TROTH_INT64, &term, 1) != 0) return;
    sum += term;
  }
  *result = number(sum);
}

static void fib(int count, const troth_handle* arguments, troth_handle* result) {
  int64_t n;
  (void)count;
  if (troth_get(arguments[0], TROTH_INT64, &n, 1) != 0) return;
  if (n < 2) {
    *result = number(n);
    return;
  }
  troth_handle parts[2] = {{0}, {0}};
  troth_call(&parts[0], "fib", 1, (troth_handle[]){number(n - 1)});
  troth_call(&parts[1], "fib", 1, (troth_handle[]){number(n - 2)});
  troth_call(result, "add", 2, parts); /* it runs once both are set */
}

int main(int argc, char** argv) {
  troth_register("add", add, TROTH_ANY);
  troth_register("fib", fib, 1);
  troth_start(argc, argv);

  troth_handle answer = {0};
  int64_t value;
  troth_call(&answer, "fib", 1, (troth_handle[]){number(argc > 1 ? atoi(argv[1]) : 20)});
  if (troth_get(answer, TROTH_INT64, &value, 1) != 0) {
    fprintf(stderr, "%s\n", troth_error());
    return 1;
  }
  printf("%lld\n", (long long)value);
  return 0;
}
