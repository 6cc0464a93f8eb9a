# Revisions of timely records got a stated delay refused

- **Found by:** a tester (a model), as a regression of [that refusal](bug-short-delay-drops-late-keys-without-note.md).
- **Symptom:** Timely closes that later imports revised twice within the bar were refused as 67% late.
- **Cause:** A sample has the first versions within each segment, so a revision in another segment looks like a late record.
- **Fix:** Before a refusal, the gateway looks up each sample in the segments of the range, and omits those with an earlier row.
- **Test:** `DelayCheckerTest.refusesNoDelayThatOnlyRevisionsInOtherSegmentsMiss`.
- **Cost:** A submission that the sample would refuse reads the times of its range once. A range of over 1 GiB gets only the note. That note still counts such revisions as late records.
