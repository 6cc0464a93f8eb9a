# Undoing a revert leaves an imported dataset live, and its deliveries are refused

- **Found by:** the imports tester, a model.
- **Symptom:** A dataset that nobody had opened stayed live.
- **Cause:** A snapshot shows a stream's hold as liveness. The first revert deleted the hold, and the second restored the liveness without it. Opening the dataset had the same effect as the first revert.
- **Fix:** The hold is saved and restored with the other settings of a revert, and an opening records the hold that it ends.
- **Test:** `LiveHoldTest.undoneRevertRestoresTheHoldOfItsSnapshot` and `revertEndsAnOpeningThatFollowedAHeldSnapshot`.
- **Cost:** A hold that 0.4.0 deleted cannot be restored.
