# A Python call ran three times without another worker

- **Found by:** the duration of `PythonStageTest`, which was the critical path of the unit tests: 346 s in CI, and 1,163 s on a saturated machine.
- **Symptom:** With one worker, or a table of over 32 MiB, each call ran in three processes. The manual says two.
- **Cause:** The kernel made its own call before it looked at the peer's reply. It then needed two more, because the pool could lend it the first sandbox again.
- **Fix:** If there is no worker to ask, the kernel calls two sandboxes at the start. Only a failed peer costs a third call.
- **Test:** `PythonPluginTest` checks that both paths notice a difference. No test counts the processes.
- **Cost:** None. `PythonStageTest` makes 5,522 calls, of which 676 are distinct, at about 20 ms each. It now has a peer that executes each distinct call once, so it needs 6,198 processes instead of 16,566, and took 115 s on 4 busy cores.
