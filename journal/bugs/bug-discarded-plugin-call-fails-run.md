# A plug-in call that exceeds a limit fails the run even if it is discarded

Open for the CPU and heap limits. The script is `known-bugs/discarded-plugin-call-fails-run`.

- **Found by:** a tester (a model).
- **Symptom:** An operator recursed without end for a key that `filter` discards. A batch run never called it for that key, and a replay failed.
- **Cause:** A limit ended the child process and the task, whereas an exception is [a value](../failure-checks.md) that fails only the windows that depend on it.
- **Fix:** A stack overflow is such a value too. It can depend on the machine, but it then fails a window or is discarded, and changes no published byte.
- **Test:** `PluginProcessTest.stackOverflowAffectsOnlyItsOwnCall`.
- **Cost:** An operator that always overflows now fails after its task's calls, and not after the first.
- **Why the rest stays:** The JVM cannot stop a thread, so each call that exceeds the other limits needs a new process. As a value, an operator that never returns would cost 2 s for each key and bar, or 100 minutes for one bar of 3,000 keys, before any window could fail. Giving up after some calls makes the failure depend on the mode again. A real fix must evaluate only the calls that a row depends on, in every mode.
