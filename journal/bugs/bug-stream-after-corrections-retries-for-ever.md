# A stream that started after many corrections retried without end

**Found by:** a tester (a model) of the core.

**Symptom:** After 45 corrections of 8,000 keys, a new stream of `ts_mean(latest(quotes.price, 2h), 300)` neither published nor failed. Each attempt ended with "Folding the revised cells needs 477 MiB".

**Cause:** Its own fold of the lookback held the revisions of every past step, about 100 million, although the evaluator reads only their last values. The reservation grew until it met the feed's part of the pool,
which is the retryable `OVERLOADED`. It could never reach the pool's limit.

**Fix:** `PrivateAggregator` folds the steps before the first that its plan evaluates as of one time, so they have no revisions. `RevisionHeap` fails with `LIMIT_EXCEEDED` at three quarters of the pool's limit.

A stream whose blocks did not fit no longer tries them again in that attempt. After a restart under a late feed, the failing scans took up to 4 s each, and the hosts meanwhile dropped the step that the stream needed next.

**Test:** `RevisionMemoryTest.aReplayHoldsOnlyTheRevisionsOfTheStepsThatItEvaluates`, `RevisionHeapTest`. The engine's generated tests compare replays with batch runs.

**Cost:** A flow with a long lag of `first_release` still needs the revisions of those steps. Their limit fell from about 10,000 to 8,000 for each MiB of heap. Blocks still hold every step's revisions, so a batch run over such a lookback can exceed its limit.
