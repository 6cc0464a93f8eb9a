# A read and a rerun without `--retain` keep evicted results for ever, beyond `max_stored_bytes`

Open. Its script is `known-bugs/rerun-after-read-exceeds-stored-byte-quota`. No fix has been tried.

- **Kind:** quota
- **Promise:** docs/security.md: beyond the quota, a new run gets `QUOTA_EXCEEDED`.
- **Trigger:** An analyst lets three retained runs expire, reads them, and submits the same flows without `--retain`.
- **Expected:** A refusal, as without the reads.
- **Actual:** The runs are accepted while the user is over the quota, and 1,320,180 of 600,000 bytes stay.
- **Cause:** Inferred: a read restores without a quota, and a run whose windows are all stored has an estimate of 0. `PinAdmission` refuses the same case.
- **Repeats:** 2 of 2 at 7ca87504, of which one was a probe with the same steps. The control passed.
- **Found by:** a tester, a model
