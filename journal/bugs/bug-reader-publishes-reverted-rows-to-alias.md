# A reader published reverted rows under its upstream's alias

- **Found by:** the operator tester, a model.
- **Symptom:** A wrong file was sealed and reverted before any run read it. Another user's run of a reader then published the upstream version's window from that file, and the alias kept it.
- **Cause:** A reader binds a superseded generation in its final state, and was refused only if the new generation had a later frontier.
- **Fix:** `RevertChecker` follows the reverts back to the upstream's generation, and refuses a run that lacks an upstream window beyond the frontier that they keep. Published windows, earlier ones and those of an undone revert stay available.
- **Test:** `FlowInputIT.readerPublishesNoUpstreamWindowFromRevertedRows` and `revertOfABackfillStopsOnlyTheUpstreamThatReadsIt`.
- **Cost:** A new catalog query. A run that lacks windows of a reverted generation also lists the snapshots back to the revert's target.

A run that names a snapshot from before the revert still reads that snapshot. One that was only submitted before it is now [stopped at its commit](../revert-fence.md), and the catalog follows the reverts.
