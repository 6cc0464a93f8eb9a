# `results verify` did not call a Python function again

- **Found by:** a tester, a model.
- **Symptom:** A function that returned the system's clock in one window passed verification on the worker that had run it.
- **Cause:** The cache through which a function's outputs share a call also answered later evaluations of the same table.
- **Fix:** Each output reads a cached result once, so a repeated evaluation makes a new call.
- **Test:** `PythonPluginTest.sharesACallBetweenOutputsButNotBetweenEvaluations`.
- **Cost:** The members of a small sweep no longer share calls by accident.
