/* The values and the trail of every program here, in whatever language. script.py has the same arithmetic.
 *
 * A value is a row of two or more words, which all follow from the first, its head. */
#ifndef RECORD_VALUES_H
#define RECORD_VALUES_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* A task is told these numbers, from a line of a script. No two tasks of a job have one salt. */
enum { SALT, COUNT, WORDS, MILLISECONDS, LINE_SIZE };

int64_t record_blend(int64_t left, int64_t right);
/* Gives -1 for a row that is damaged. */
int64_t record_head(const int64_t* row, int64_t words);
void record_fill(int64_t* row, int64_t words, int64_t head);
int64_t record_clock(void);
void record_nap(int64_t milliseconds);
/* Takes the line's time, and notes every 50 ms that it is still running. */
void record_toil(const int64_t* line);
/* The line of a tree's subtree 1 or 2, or with 0 of the step that joins them. */
void record_branch(const int64_t* line, int64_t which, int64_t* branch);

#ifdef __cplusplus
}
#endif

#endif
