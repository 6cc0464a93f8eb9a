# Late rows in compacted segments

**Problem.** After 30 minutes of the full feed, the batch recomputation failed with `TASK_DEADLINE_EXCEEDED`.

**Reproduction.** A recording of 13 minutes on c918ec4 recomputed in 7.7 s. With both workers restarted and confined to
one core, four of its eight healthy tasks were revoked for "no progress for 10 s", and the run took 60 s. With eight
busy processes on that core too, it failed with the same error after 57 s. The original run had a load average of 250.

Two causes combined:

1. The manifest showed that the first partition of every compaction spanned back to the start of the recording, because
   2% of the rows arrive up to hours late. Readers select segments by that range. A block of 32 bars, which holds 43 MB
   of rows, therefore read 29 segments and 538 MB, and the planner, which assumes evenly spread rows, made blocks too large.
2. Stage 1 reported progress only for finished blocks. A revocation starts the 55 s deadline, and the retry again loaded
   all its blocks, behind those of the other tasks, before its first commit. The worker's side of this is fixed in 789a365.

## Options for the first cause

| Option | Outcome |
|---|---|
| A histogram of event times in each catalog entry | Corrects the planner's estimate, but a block still needs the late rows, and so the whole segment |
| Merge late rows into the segments of their event times | Rewrites old segments without end, and chains their ordinal ranges, which replay and export must hold at once |
| A segment of their own in each final compaction | Chosen |

The boundary is a fence below the first quartile of the sampled event times, so it needs no knowledge of the feed's delays.
On the same feed, a compaction of 1.4 million rows gives two segments of 13 MB that span 10 s each, and one of 8,000 late
rows and 0.2 MB. Segments that will be merged again are not split: there are at most eight, and the policy recognizes a
final run by its several segments.

A block reads one small segment for every 19 s of its horizon. `SmallSegments` combines their matching rows before the
scan, at the cost of decoding their event times. For minute bars over a whole trading day that is about 10 million event
times a block, more than the block's own rows. Merging the late segments of many compactions removes that, and was
[built later](manifest-pages.md#late-rows).
