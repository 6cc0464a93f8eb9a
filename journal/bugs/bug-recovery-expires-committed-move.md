# A forced recovery could expire a committed move

- **Found by:** a model, by reading.
- **Symptom:** None was observed on a cluster. A paused leader's uncommitted entry can expire a move that its successor has committed. A forced recovery from that leader applies the entry, so the object was declared dead after the stores had dropped their copies.
- **Cause:** `TierLedger` kept the objects only of moves that were still in progress at the token epoch.
- **Fix:** It also records expired moves, from the feature level of 0.5.0. After a token epoch their objects are `unknown`, so the stores read the blobs back.
- **Test:** `TierLedgerTest.keepsTheObjectOfAMoveThatExpiredBeforeATokenEpoch`.
- **Cost:** One record for each expired move.
