# Another user's flow over evicted results stores them for ever on their owner's quota, and locks the owner out

Open. Its script is `known-bugs/other-users-flow-exceeds-owners-byte-quota`. No fix has been tried.

- **Kind:** quota
- **Promise:** docs/security.md, `--max-stored-bytes`.
- **Trigger:** Three retained runs of Bob expire. Carol runs a small flow over each.
- **Expected:** Bob stays within his quota.
- **Actual:** Bob keeps 1,320,180 of 600,000 bytes, and his next run gets 429.
- **Cause:** Inferred: the windows are recomputed for the first run's owner without a quota check, and are never evicted once a flow reads them.
- **Repeats:** 2 of 2 at 7ca87504, of which one was a probe with the same steps. The control passed.
- **Found by:** a tester, a model
