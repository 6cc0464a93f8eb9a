# The download of an evicted result that many reruns had published timed out

- **Found by:** a tester (a model).
- **Symptom:** With 1,600 reruns of one window each, the download failed after 60 s. Release 0.6.0 took 1.7 s.
- **Cause:** A regression of [restoring each window by its own run](bug-evicted-rerun-is-unreadable-after-widening.md), which awaited one run for each source run, in sequence and with 45 s for each.
- **Fix:** Adjacent runs with equal definitions, modes, owners and retentions share one restoration. Other parts start 32 at a time, and the 45 s cover all parts of an eviction.
- **Test:** `RetentionIT.oneRunRestoresTheWindowsOfEqualReruns`.
- **Cost:** A restoration reads each source run's submission.
