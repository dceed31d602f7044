troth_python_test(scripts test_scripts.py)
troth_python_test(lint_verdicts test_tidy.py)
