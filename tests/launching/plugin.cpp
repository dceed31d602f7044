// Built twice, as two copies of a library that round differently.
extern "C" [[gnu::visibility("default")]] double third() {
#ifdef COARSE
  return 0.333;
#else
  return 1.0 / 3;
#endif
}
