# A dataset's history hid a stream's note on records that miss their bar

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After an import of 100,000 punctual rows, a stream without `delay` published 30 empty windows over a late feed, without a note.
- **Cause:** [The stream's check](bug-stream-before-feed-lacks-late-bar-note.md) samples the whole dataset, so the feed must first outgrow the history.
- **Fix:** The check is repeated over a sample of the rows that became known after the submission. It needs late records in three bars.
- **Test:** `LivePipelineIT.punctualHistoryDoesNotHideAStreamsNoteOnRecordsThatMissTheirBar`.
- **Cost:** The check also reads each input's manifest. The sample is renewed when the recent rows, or the time that they span, have doubled.
