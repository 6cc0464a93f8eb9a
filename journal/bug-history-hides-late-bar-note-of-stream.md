# A dataset's history hides a stream's note on records that miss their bar

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After an import of 100,000 punctual rows, a stream without `delay` published 30 empty windows over a late feed, without a note.
- **Cause:** [The stream's check](bug-stream-before-feed-lacks-late-bar-note.md) samples the whole dataset, so the feed must first outgrow the history. A fix needs a sample of the rows since the submission, and was not attempted.
- **Workaround:** Set `delay` to the feed's latency.
- **Test:** `known-bugs/history-hides-late-bar-note-of-stream/repro.py`.
