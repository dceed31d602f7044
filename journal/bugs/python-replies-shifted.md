# A signal's exception gave one job another's result

- **Found by** a model checking a record of requests.
- **Showed as** `result().text` of the wrong job, after `signal.alarm` had raised `TimeoutError` inside `job.read`.
- **Cause.** The package told its own timeout by the exception's class, and kept that session, which still owed a reply. Each later reply then went to the next request. A handler's `ConnectionError` hung the call.
- **Fix.** A session is out of step from the start of each exchange until its end, and only its own state decides whether it is used again.
- **Test.** `test_no_exception_from_a_signals_handler_shifts_the_replies` in tests/python/test_settling.py.
- **Cost.** None.
- **Weighed.** A private class of exception would not do: a handler may itself call `read` with a timeout.
