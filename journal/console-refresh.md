# How the console refreshes

## Problem

A trial in a browser found that the console lost input and showed old data as current. Each refresh replaced a panel's elements, and with them the focus, the selection and a click in progress. It read half-typed fields, and wrote a default instrument into one. A request to a paused gateway never ended, so nothing was marked. A sweep of 200 runs filled the only page of runs.

## Options

| Subject | Option | Outcome |
|---|---|---|
| State | In the form's fields | Lost on reload, and read while the user types |
| | In the URL's fragment | Chosen. Fields and links only change the URL, and panels only read it |
| Refresh | A DOM diffing library, morphdom | Not evaluated: its WebJar did not resolve, and the build has no npm step |
| | Patching by index | Built first. A new run shifts every row, so a focused link would name another run |
| | Patching by key, else by index | Chosen, in 30 lines. It suffices because content holds links and no listeners |
| Stale data | A short request timeout | Rejected without a trial: a loaded gateway would never get to answer |
| | A timer beside the request | Chosen. It greys the data after 4 s, and the answer still counts |
| Sweeps | Grouping by name and submit time | Rejected: it merges separate runs |
| | A `sweep_id` in the run's metadata | Chosen. It derives from the idempotency key, so a repeat has the same |
| Search | An index in the gate | Not built: it changes replicated state |
| | Scanning pages in the browser | Chosen, bounded at 10,000 runs a page. A panel waits five times its last render time, up to 30 s, before it refreshes |

`before` is exclusive and runs can share a submit time, so the scan drops the last time of a full page and reads it again.

None of this was timed. The browser tests in `python/tests/test_console*.py` cover the behavior.

## The second trial

A trial of release 0.5.0, by a model, found twelve faults. These needed a decision:

| Subject | Option | Outcome |
|---|---|---|
| One slow request delayed the next by five times its duration | The lesser of the last two durations | Chosen, with the time of the read beside a slow panel. It does not suffice for the Cluster page, whose every request is slow while nodes are paused |
| | No pacing on that page | Chosen too. A paused coordinator and store were shown as down after 7 s, once, instead of 21 s |
| Tiny values | Own ticks and ranges for uPlot | Rejected: it also has a least increment |
| | Drawing the values shifted and scaled to a span of 1 to 10 | Chosen. It also separates values that differ in their twelfth digit |
| Who cancelled a run | The audit log's listing | Rejected: it hides other users' entries, and scans without a bound |
| | A field in the shard's run | Rejected: it changes replicated state, and earlier runs lack it |
| | An endpoint that reads the audit log within a minute of the run's end | Chosen. It is separate, so that waiting for a run never needs it |
| A revoked grant | Reading the chart again at each refresh | Rejected: it can be 100,000 windows |
| | One empty request that needs the grant | Chosen |
| A delisted key | Reading all windows | Rejected for the same reason |
| | Eight times more windows until one has a value | Chosen |

A sweep's table needs one request for each run, four at a time, and repeats it only when that run has published more. It shows last values, and no statistics over time. A chart that its owner opens counts as the run's first download in the critical path.
