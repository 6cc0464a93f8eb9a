# A revert moves an imported dataset's frontier to the present, although no stream runs

- **Found by:** a tester, a model.
- **Severity:** wrong answer and broken promise, in plain use. The repeated import prints a note on deferral.
- **Promise:** A12 (a revert has the snapshot's frontier, "so a file that was imported later can be imported again"); guides/undoing-a-mistake.md.
- **Trigger:** The last good snapshot was sealed while a stream read the dataset. The stream ends, and a wrong delivery is then stored at its own known time. The revert's snapshot has the present as its frontier. The right file is deferred to the present, though no stream has read past it, so it misses its bar and the backtest lacks the row. By reading, `model add` has no deferral and would refuse the version.
- **Cause:** `DatasetTable.startRevertedGeneration` copies `target.isLive()`, which was true only through a hold. `LiveHoldTable.followRevert` holds the dataset again, and the supervisor releases it 5 s later, at the present.
- **0.4.0:** has it too.
- **Fix:** The revert ends that hold at the target's frontier, so rows that the streams had passed are still deferred, and later ones are not. That alone left a race: a gateway renews an ended hold while it still lists a stream, which `--stop-streams` ends only after the commit. A renewal now applies only to the generation that a stream held.
- **Test:** `LiveHoldTest.revertToAHeldSnapshotRestoresItsFrontier` and `streamOfTheReplacedGenerationDoesNotMoveTheRevertedFrontier`.
- **Cost:** None. A frontier that an earlier release has moved stays; revert again to restore it.
