# Logging the policy with each command

## Problem

Reading the state machines showed that `apply` used 19 compiled constants (the lease duration, the
recovery deadline, retry counts, size limits, retention counts), the configured copy count and the cluster
secret. A coordinator rebuilds its state from a snapshot and the log at every start. A release that shortened
the lease would therefore have rejected, on replay, commits that the previous release had acknowledged.
No test could show it, because no constant had changed yet.

## Options

| option | verdict |
|---|---|
| A level in each command selects a compiled table | One byte a command, but the numbers stay in the code, and every change needs a new level |
| A `SetPolicy` command that a new leader logs | The smallest log, but commands that race with it run under the old rules, so a new safety check would have a gap after each upgrade |
| Each command carries the whole policy | Chosen. It has no state and no ordering to get wrong. It costs about 60 bytes a command before compression, and entries of four or more commands are compressed |
| Log only decisions, as Kafka's controller does | The cleanest, but the leader would have to apply speculatively, which is a rewrite of both machines |

None was benchmarked: the choice was about correctness.

The secret can't be logged. The leader verifies signatures and counts copies before it logs a commit, and
refuses a bad one without logging it. Entries of earlier releases were logged unverified, so their replay
still verifies them; nodes refuse to start with another secret or copy count, so that is stable.

Rules that are code and not numbers are guarded by the policy's feature level. The size of the event ring
stays a constant, because it is part of the keys.

## Evidence

`LogReplayTest` replays the logs of 24 simulation seeds that release 0.3.0 wrote, and compares each command's
outcome and every stored record with what 0.3.0 made of them. It also replays current logs under another secret
and copy count.
