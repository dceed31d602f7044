// A program whose tasks, and Troth itself, are in a shared library.
int fib_main(int argc, char** argv);

int main(int argc, char** argv) { return fib_main(argc, argv); }
