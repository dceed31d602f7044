/* interpreter.cpp's driver in C, for the verbs that C can have. */
#include <inttypes.h>
#include <stdio.h>
#include <string.h>
#include <troth/troth.h>

#include "values.h"

enum { MOST_VALUES = 4096 };

static int64_t head(troth_handle of) {
  const int64_t* row = troth_view(of, TROTH_INT64, TROTH_ANY);
  return row ? record_head(row, troth_count(of)) : -2;
}

static void store(troth_handle* result, int64_t words, int64_t first) {
  int64_t* row = troth_allocate(result, TROTH_INT64, words);
  if (row) record_fill(row, words, first);
}

static int call(troth_handle* result, const char* name, const int64_t* line, troth_handle left,
                troth_handle right) {
  const troth_handle arguments[] = {troth_array(TROTH_INT64, line, LINE_SIZE), left, right};
  return troth_call(result, name, 3, arguments);
}

static void step(int count, const troth_handle* arguments, troth_handle* result) {
  const int64_t* line = troth_view(arguments[0], TROTH_INT64, LINE_SIZE);
  record_toil(line);
  store(result, line[WORDS], record_blend(record_blend(line[SALT], head(arguments[1])), head(arguments[2])));
}

static void read_clock(int count, const troth_handle* arguments, troth_handle* result) {
  const int64_t* line = troth_view(arguments[0], TROTH_INT64, LINE_SIZE);
  store(result, line[WORDS], record_clock());
}

static void fail(int count, const troth_handle* arguments, troth_handle* result) {
  troth_fail("as the script asks");
}

static void tree(int count, const troth_handle* arguments, troth_handle* result) {
  const int64_t* line = troth_view(arguments[0], TROTH_INT64, LINE_SIZE);
  int64_t branch[LINE_SIZE];
  troth_handle sides[] = {arguments[1], arguments[2]};
  record_toil(line);
  for (int which = 1; which <= 2 && line[COUNT] >= 2; ++which) {
    troth_handle side = {0};
    record_branch(line, which, branch);
    call(&side, "tree", branch, arguments[which], arguments[3 - which]);
    sides[which - 1] = side;
  }
  record_branch(line, 0, branch);
  call(result, "step", branch, sides[0], sides[1]);
}

int main(int argc, char** argv) {
  static troth_handle values[MOST_VALUES];
  char verb[16];
  int64_t line[LINE_SIZE];
  int id, left, right, status = 0;
  troth_register("step", step, 3);
  troth_register("clock", read_clock, 3);
  troth_register("fail", fail, 3);
  troth_register("tree", tree, 3);
  troth_let_linger("step");
  troth_start(argc, argv);
  setvbuf(stdout, NULL, _IOLBF, 0);
  store(&values[0], 2, 0);
  while (status == 0 &&
         scanf("%15s %d %" SCNd64 " %" SCNd64 " %" SCNd64 " %" SCNd64 " %d %d", verb, &id, &line[SALT],
               &line[COUNT], &line[WORDS], &line[MILLISECONDS], &left, &right) == 8) {
    if (strcmp(verb, "nap") == 0) {
      record_nap(line[MILLISECONDS]);
    } else if (strcmp(verb, "drop") == 0) {
      troth_release(&values[id]);
    } else if (strcmp(verb, "get") == 0) {
      const int64_t first = head(values[id]);
      first == -2 ? printf("%d error %s\n", id, troth_error()) : printf("%d %" PRId64 "\n", id, first);
    } else if (strcmp(verb, "chain") == 0) {
      troth_copy(&values[id], values[left]);
      for (int64_t link = 0; link < line[COUNT] && status == 0; ++link)
        status = call(&values[id], "step", line, values[id], values[right]);
    } else {
      status = call(&values[id], verb, line, values[left], values[right]);
    }
  }
  if (status == 0 && troth_finish() == 0) return 0;
  printf("0 error %s\n", troth_error());
  return 1;
}
