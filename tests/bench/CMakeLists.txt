troth_python_test(benchmarks bench_test.py)
