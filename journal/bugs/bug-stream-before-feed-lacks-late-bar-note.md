# A stream that started before its feed had no note on records that miss their bar

- **Found by:** the developer of [the check for small feeds](bug-delay-guard-skips-small-feed.md), a model.
- **Symptom:** A flow without `delay` started when its feed had one record. Every record arrived 0.5 s after its bar's end, and the stream published 11 empty windows without a note. After ten such records, the same flow is refused.
- **Cause:** `DelayChecker` ran only at submission.
- **Fix:** A request for one stream's status repeats the check, and gets its message as a note. The stream continues, because its windows are those that its flow defines.
- **Test:** `LivePipelineIT.streamThatStartsBeforeItsFeedNotesRecordsThatMissTheirBar`.
- **Cost:** For a stream without a delay, one such request in 10 s reads the catalog and waits up to 1 s. The sample of records is renewed when the dataset has doubled.
- **Large ranges:** A submission still reads at most 1 GiB of an input for this check, which is a stated limit. A longer range was skipped silently, and now has a note that says so: `InputTimesTest.reportsARangeAboveTheScanLimitAsUnchecked`.
