# The fault campaign times out on 4 cores

Open.

**Found by:** [the fault campaign](fault-campaign.md) of release 0.4.0.

**How it showed:** After the [limit on bursts](bug-continuous-submitter-keeps-lowest-priority.md), each seed ran once for 240 s. The 4 cores were shared with other work, at load averages of 75 to 160 on 32 cores, so these trials are harsher than those of the release.

| seed | bucket | runs past the client's 4 minutes | other violations |
|---|---|---|---|
| 9201 | no | 3 | none |
| 9202 | yes | 2 | none |
| 9203 | no | 1 | a recovery of 79 s |
| 9204 | yes | 6 | none |

That recovery was of one of three copies of a task. The run's statuses show that another copy published their next windows within 38 s of the loss. The checker looks only at the first windows of later attempts, and so missed that commit. The checker was not changed.

**Cause:** Inferred, as before: a task that is interrupted in its warm-up starts it again, and on such a host the warm-up does not fit between two faults.

**Why it is open:** It needs checkpoints of every operator's state, which were not attempted.

**Test:** `taskset -c 0-3 bin/benchmark FaultCampaign --clusters 1 --seconds 240 --seed 9204 --object-store`. It takes 8 minutes, and is not in CI.
