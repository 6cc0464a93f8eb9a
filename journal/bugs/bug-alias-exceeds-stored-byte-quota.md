# `flow alias` and a read keep evicted results for ever, beyond `max_stored_bytes`

Open. Its script is `known-bugs/alias-exceeds-stored-byte-quota`. No fix has been tried.

- **Kind:** quota
- **Promise:** docs/security.md, `--max-stored-bytes`. e1515789 closed the same hole only for `results pin`.
- **Trigger:** An analyst lets four retained runs expire, gives each version an alias, and reads it.
- **Expected:** A refusal, or at most 600,000 stored bytes.
- **Actual:** 1,760,240 bytes stay, and any amount can.
- **Cause:** An alias keeps its version from eviction, and a read restores windows without a quota. Only `RetentionRoutes` calls `PinAdmission`.
- **Repeats:** 2 of 2 at 7ca87504. The control passed.
- **Found by:** a tester, a model
