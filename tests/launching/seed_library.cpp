// Its builds differ only in writable data, and have no build id.
extern "C" {
int library_seed = SEED;
}
