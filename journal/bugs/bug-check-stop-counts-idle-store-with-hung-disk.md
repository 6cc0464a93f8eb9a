# `check-stop` counted an idle store whose disk hung

- **Found by:** a tester (a model).
- **Symptom:** After 40 s there was no warning, a second store was called safe to stop, and an import then hung.
- **Cause:** Only a probe that failed was counted, and not one that was blocked.
- **Fix:** A store reports `disk_probe_millis`, and 10 s of it count as a failed disk. Repair ignores it, so a slow sync moves no copy.
- **Test:** `DiskProbeTest`.
- **Cost:** None measured.
