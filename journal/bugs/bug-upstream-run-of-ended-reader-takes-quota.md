# The upstream run of an ended reader took its user's quota

- **Found by:** `AccessControlIT.unfinishedRunsCountTowardTheStoredByteQuota`, on a saturated machine.
- **Symptom:** A user had cancelled all runs, and the next was refused with "Wait for unfinished runs, or cancel them".
- **Cause:** Every gateway supervises a reader. One had failed it for its quota, and the user had made room. The other, which had listed the reader before, then started the upstream run, whose output counted and was charged. Delays in both supervisors and a paused worker gave the same message; the log of the original failure was not kept. Also without that race, the upstream run of a cancelled reader counted toward both run quotas until the next scan cancelled it.
- **Fix:** A supervisor checks that the reader is running after it has checked the byte quota. A submission that a quota refuses is checked again without the batch runs of ended readers.
- **Test:** `AdmissionIT.lateSupervisorStartsNoUpstreamRunForAFailedReader` and `upstreamRunOfAnEndedReaderTakesNoQuota`. The retry that commit 7ca87504 added to `AccessControlIT` is removed.
- **Cost:** One query for each upstream run of a user with a byte quota.
