# Leads on notes, calendars and explanations

| Lead | Outcome |
|---|---|
| The note on records that miss their bar is wrong with `keys` | [Already fixed](bugs/bug-late-bar-note-misses-keys-and-states.md). |
| It is absent for a range of over 1 GiB | True by reading, and a stated limit that changes no result. The gateway cannot read such a range within a submission, and workers have no way to report a note. The run now notes that it was not checked. |
| It is absent for a stream that starts before its feed | [Fixed](bugs/bug-stream-before-feed-lacks-late-bar-note.md). |
| A calendar's first bar covers a whole long session | Deliberate and released: it would otherwise omit records of its own session. The manual said one day, and is corrected. |
| `explain` lists only a state's last records | It states the range of event times that it lists. The manual now says so for states. |
| Streams with `asof` or `previous` on an input flow lag for minutes | Partly reproduced, with 2,000 keys and 200 ms bars on a busy machine. A join on a value that is present lagged at most 47 ms. One on a value that is null for minutes lagged up to 6 s after 4 minutes, against 0.5 s on 0.4.0. That matches the [stated cost](bugs/bug-asof-of-flow-exhausts-record-memory.md) of reading older windows from the results. Not changed. |
| A replay takes much longer than on 0.4.0 | Two replays with lookbacks of 3,000 and 10,000 bars took 9 and 8 s, against 6 and 5 s, with no more CPU time. One with 40 aggregates took 82 s, because [each folds its lookback again](bugs/bug-replay-lookback-exceeds-worker-heap.md). On 0.4.0 it ended the worker. Not changed. |
| A worker's cache reached 18,360 files | No bug by reading: `DiskCache` allows 30,000 segments and 200,000 blocks. The streams above added 19 files in 4 minutes. |
| A submission that plans slowly starves while a feed commits | Not reproduced. Live submissions that waited 4 s for paused stores succeeded beside a feed. Beside new versions of the same flow name they got one `TIMEOUT`, and their repeat succeeded. |
| A LightGBM file from 0.3.0 cannot be added again | [Fixed](bugs/bug-model-of-0-3-0-is-not-a-repeat.md). |
| One `ts_skew` differed by 4e-6 from an exact oracle | Not reproduced, and the lead's data was not available. Ten series of 30,000 bars, with offsets of 1e9, spikes of 1e12 and differences of one ulp, agreed with rational arithmetic to 5e-12 at lookbacks of 3 to 10,000. That ran on 0.4.0, whose kernel is unchanged. The manual promises 1e-9 on the operator's float64 inputs. |
