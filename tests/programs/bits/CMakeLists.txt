troth_python_test(same_bits test_bits.py)
