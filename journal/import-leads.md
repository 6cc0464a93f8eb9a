# Leads on imports and feeds that changed no code

Testers, who were models, listed these without a script. Each was judged by reading, unless a test is named.

| Lead | Why it loses no row and changes no value |
|---|---|
| An interrupted import restarts after a revert, and commits | `RequestFence` checks the client's connection before every commit, and the catalog refuses an import that a later revert overtook. `AbandonedRequestIT` covers the refusal |
| Equal rows of two files are not compared when one event time is split | Only revisions are split. An equal row becomes one more version with the same values and known time, and the last file's row is visible |
| A dataset shows only its longest `--known-delay` | Each row has its own known time. The summary is defined as the greatest delay |
| A revert is refused after a widening and a compaction | A compaction now stops before a widened column. For older segments, the refusal names its remedy |
| `inf` is refused in an `int64` column; an import without new rows does not record its `--repeats` | Each leads to a refusal |
| After a lost reply, `import` prints "No new rows" | The retry finds the file stored, and says that it skipped it |
| A truncated gzip stream on `feed send -` prints `error: null` | The command fails, and counts the rows that it sent. The message is still poor |
| A callback of the Java producer that calls `flush()` or `close()` deadlocks | It [still can](bugs/bug-producer-callback-deadlocks-in-flush.md). No row is falsely acknowledged |

The guards for records that miss their bar change no result either. A feed's slow first seconds are left out of the refusal, which `DelayCheckerTest` covers. The note on late bars still [skips a range of over 1 GiB](bugs/bug-late-bar-note-skips-large-input.md), and a stream that starts before its feed has rows is not checked.
