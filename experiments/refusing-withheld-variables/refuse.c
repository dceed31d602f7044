// Ends a program that asks for a variable which it lacks, and which WITHHELD names as ",NAME,NAME,".
// cc -shared -fPIC refuse.c -o refuse.so, and submit with --env LD_PRELOAD and --env WITHHELD.
// See journal/bugs/variables-on-the-users-word.md.
#include <stdio.h>
#include <string.h>
#include <unistd.h>

extern char** environ;

static char* find(const char* name) {
  const size_t size = strlen(name);
  for (char** each = environ; each != NULL && *each != NULL; ++each) {
    if (strncmp(*each, name, size) == 0 && (*each)[size] == '=') return *each + size + 1;
  }
  return NULL;
}

char* getenv(const char* name) {
  char word[256];
  snprintf(word, sizeof word, ",%s,", name);
  if (find(name) != NULL || find("WITHHELD") == NULL || strstr(find("WITHHELD"), word) == NULL) return find(name);
  fprintf(stderr, "it asked for %s; give --env or --keeper-env\n", name);
  _exit(1);
}
