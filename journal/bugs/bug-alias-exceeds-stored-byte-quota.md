# `flow alias` and a read kept evicted results for ever, beyond `max_stored_bytes`

- **Found by:** a tester, a model.
- **Symptom:** An analyst let four retained runs expire, gave each version an alias, and read it. 1,760,240 bytes stayed under a quota of 600,000.
- **Cause:** A read restores windows without a quota, because they expire again. Four kinds of request keep such windows, and only `results pin` was charged.
- **Fix:** An alias, a [run without `--retain`](bug-rerun-after-read-exceeds-stored-byte-quota.md) and a [reading flow](bug-other-users-flow-exceeds-owners-byte-quota.md) pass the same `PinAdmission`, for those of their windows that have been evicted. Charging the restoration instead was rejected, because a published result must stay readable.
- **Test:** `ByteQuotaIT.refusesAnAliasThatWouldKeepEvictedRowsBeyondTheQuota`.
- **Cost:** The estimate assumes a row for every key, so a sparse result may have to be read before it gets its alias. Kept windows that nobody has read yet count against later pins, but not against new runs, so a user can still reach up to twice the quota.
