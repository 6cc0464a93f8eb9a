# A run failed at its deadline while a hedge was publishing

**Found by:** the consensus tester, a model.

**How it showed:** The run failed with `TASK_DEADLINE_EXCEEDED` despite progress.

**Cause:** The recovery of a copy ended only when another copy had finished all windows.

**Fix:** It ends when another copy passes its next window.

**Test:** `RecoveryTest.hedgeEndsTheRecoveryOfACopyByPublishingItsNextWindow`.

**Cost:** The rule applies from feature level `RELEASE_0_5`.
