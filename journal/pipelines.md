# Flows as inputs, and imported datasets in live flows

## Problem

One flow could not read another, and a live flow could read only datasets that were live for good. The options below were compared on paper; only the chosen ones were built.

## Where an upstream flow attaches

| option | why not, or why |
|---|---|
| Copy published windows into a real dataset | The engine would need no change, but a dataset is complete from its beginning. A 1-second flow over a year of data would have to publish 31 million windows before anyone read its last minute. It also stores every row twice, and adds a commit to each live level |
| A new leaf node in the evaluator | It needs a second implementation of every aggregate, in batch and live mode, and cannot serve `asof` |
| **Segments that exist only in workers' caches** | Chosen. A reference names a range of windows, and the cache converts result blobs when it is loaded. Bar blocks hash their segments, so a partial manifest cannot poison the cache |

The compiler lowers the rest. Each window has a marker record, and `latest(x)` becomes "the value, if its age equals the marker's". So `latest(x, 3650d)` needs one upstream window, not ten years of them.

Shared columns are named without their segments and reach beyond a run, where the upstream flow may be unpublished. A node that depends on a flow is therefore never cut into a column. For the same reason a live reader has an aggregator of its own.

## Who waits

A task that waited for upstream windows would hold a slot that the upstream run may need, which deadlocks a full cluster. Instead the gate holds the run, and gateways release it. They keep no state: the id of an upstream run follows from its reader, retry count and range, so any number of gateways start the same one.

## Imported datasets

A published window fixes view(T), so the frontier has to pass T, and a late delivery cannot keep an earlier known time in the same generation.

| option | why not, or why |
|---|---|
| Freeze the dataset at the stream's start, and put deliveries into a new generation | Streams never see a delivery, and each one changes every flow id |
| A lease that workers renew | A coordinator outage longer than the lease would end the streams for good |
| **A hold that gateways release, and deliveries known at their arrival** | Chosen. It is what a feed does. The cost is that a deferred row loses its stated known time |

A first idea was to skip a repeated revision if an equal deferred one is stored. That loses the last step of A, B, A, so repeated revisions are stored again, in order.

## Previews

Staging a preview's output and never committing it would have reused the commit path, but writes three copies of bytes that nobody keeps. Workers send them to the reader's gateway instead, and the gate only checks the lease.

Tying a preview to one HTTP request would have needed a new streaming endpoint, with its own resumption, in every client. So a preview is a stored description, and the ordinary result endpoints compute the range that each request asks for. A subscriber that loses its gateway resumes after its last window, as it always does. The cost is that reading a preview twice computes it twice.

## Measurements

`benchmarks/pipelines.py`, on a local cluster of 2 workers, while other work kept the 32-core machine at a load of about 50. There is one run of each.

| measure, 2,000 keys | median | worst |
|---|---|---|
| publish 485 daily windows and download them, 8 trials | 0.239 s | 0.639 s |
| preview the same, alternating with it | 0.265 s | 0.480 s |
| lag of live levels 1, 2, 3 and 4 at a Python subscriber | 22, 39, 55 and 72 ms | 83, 95, 106 and 125 ms |

A level adds about 17 ms. The preview was not faster: it saves the three copies, but needs a second submission, and the difference is within this machine's noise.

## A preview that starts at its submission

The read had to find the run, compile its flow and submit a second run before any worker began. The gateway now starts that run while it commits the first, and the first read of the whole range takes it over. One that nobody reads within 5 seconds is cancelled. Sending a download before all its windows are computed would gain more, but an error could then only break the connection.

`benchmarks/pipelines.py` with 2,000 keys, 2 workers of 4 slots and a load of about 45 from other work. Each figure is the median of 15 trials that alternate, in seconds. The column before the change is from a run at a load of up to 120, so compare only within a column.

| range | publish, and preview, before | after |
|---|---|---|
| 1 month | 0.070, 0.076 | 0.055, 0.038 |
| 2 years | 0.128, 0.125 | 0.078, 0.067 |
| 5 years | 0.297, 0.258 | 0.173, 0.155 |

In the same run, live levels 1 to 4 lagged by 20, 34, 58 and 80 ms at the median. The next day's run of 20 five-year states took 0.104 s, at worst 0.304 s. Evaluating 20 states took 0.18 s, or 0.32 s with hidden states, against 0.59 s for 20 `ts_mean`; the latter adds up parallel tasks, each with its own warm-up.
