# Empty coordinators made the stores delete blobs

- **Found by:** the operator tester, a model.
- **Symptom:** All coordinators started once on empty directories. They founded new groups and reissued fence tokens, and the stores deleted the blobs of those tokens.
- **Cause:** Nothing identified the history of a group.
- **Fix:** Each group's `Lineage` has a history id. `GroupBinding` records it on each store, which exits at another id, or at a group that has not issued its blobs' tokens. The second rule covers stores of earlier releases. A dead verdict takes effect only after the next such check. Coordinators compare ids too, because the new founding's log would otherwise pass for a prefix of the original's.
- **Test:** `DisasterRecoveryIT.storesRefuseCoordinatorsThatStartedWithoutTheirData`, `GroupBindingTest` and `RaftRecoveryTest.ignoresMemberWhoseDiskIsFromAnotherFounding`.
- **Cost:** Each store reads the status of each group once a second. If every coordinator starts on an old copy of its disk, the stores notice only if they start before the lost tokens are issued again.
