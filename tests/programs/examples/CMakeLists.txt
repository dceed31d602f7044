troth_python_test(examples examples_test.py)
