# Python sent what lay under an array's mask

- **Found by** a model testing the clients.
- **Showed as** a job that received 9.97e36 as data.
- **Cause.** `numpy.save` writes only the data. `submit` escaped by an accident of NumPy's, which also refused arrays with nothing masked.
- **Fix.** The one function that writes arrays raises `UsageError` if any entry is masked. A variable that is given as `bytes` also arrived as `b'...'`, and is now decoded.
- **Test.** tests/python/test_exactness.py.
- **Cost.** None.
