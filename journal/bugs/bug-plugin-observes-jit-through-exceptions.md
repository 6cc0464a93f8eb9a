# An operator could observe JIT compilation

**Found by:** the access tester, a model.

**How it showed:** An operator that compared caught exceptions gave other bytes in batch and replay.

**Cause:** Compiled code throws one preallocated exception.

**Fix:** The plug-in process runs with `-XX:-OmitStackTraceInFastThrow`.

**Test:** `PluginProcessTest.throwsDistinctExceptionsAfterJitCompilation`.

**Cost:** Each implicit exception is allocated. The time was not measured.
