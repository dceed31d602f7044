// Shakes out races between threads: it sleeps at random before locks and syncs, by a scale that each process
// draws.
//
//   cc -shared -fPIC lock_jitter.c -o jitter.so
//
// Then name, as CATALOG_MACHINE, a script that runs catalog_machine with LD_PRELOAD=jitter.so.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/random.h>
#include <unistd.h>
static unsigned scale = 1;
static int (*real)(void*);
__attribute__((constructor)) static void init() {
  unsigned r;
  getrandom(&r, 4, 0);
  scale = 1u << (r % 6);
}
static void nap(unsigned one_in, unsigned ms) {
  unsigned r[2];
  getrandom(r, 8, 0);
  if (r[0] % one_in == 0) usleep(r[1] % (ms * 1000));
}
int fsync(int f) {
  nap(3, 20 * scale);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(f);
}
int pthread_mutex_lock(void* m) {
  if (!real) real = dlsym(RTLD_NEXT, "pthread_mutex_lock");
  nap(20, scale);
  nap(600, 30 * scale);
  return real(m);
}
