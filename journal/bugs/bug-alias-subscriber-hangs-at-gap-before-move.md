# An alias's subscriber hung at a gap that ends at a move

- **Found by:** a tester of live mode, a model.
- **Symptom:** The old stream was stopped before the move applied. The subscription neither failed nor continued, although the new version had published later windows.
- **Cause:** `AliasFollower` looked for later windows only in the old version.
- **Fix:** It also looks in the later versions.
- **Test:** `StreamHandoverIT.aliasSubscriberFailsAtAGapThatEndsAtAMove`.
- **Cost:** None.
