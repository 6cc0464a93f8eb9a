# A delayed `live start` held a dataset that was reverted since

- **Found by:** a developer, a model, by reading.
- **Symptom:** A submission that reached the catalog after a later revert was accepted, and its hold moves the reverted dataset's frontier to the present. A run also started although its client had disconnected while the coordinators were unreachable.
- **Cause:** A submission checked its connection only before it was planned, and a hold had no request fence.
- **Fix:** A hold is fenced like `dataset open`, and a submission checks its connection again after planning.
- **Test:** `AbandonedRequestIT.delayedStreamDoesNotHoldADatasetThatWasRevertedSince` and `startsNoRunWhoseClientDisconnectedWhileTheCatalogWasUnreachable`.
- **Cost:** One more read for a stream over imported datasets. A submission without a hold has no token. If its gateway pauses after the last check, or the network hides the disconnection, its run still starts, and gets a version.
