# `kafka resume` stored records twice

- **Found by:** a tester, a model, with three brokers: seed 10404 of the history check had 1,760 duplicates.
- **Symptom:** A source had stored offsets 0 to 99, and stopped because `deleteRecords` had removed those below 105. The brokers then had offsets 0 to 99 again, and `kafka resume` stored them a second time.
- **Cause:** The resume dropped the partition's position, so it started at whichever record was the oldest.
- **Trials** of 0.5.0, with three broker processes:

  | After the stop | Rows | Expected |
  |---|---|---|
  | All brokers are killed before they checkpoint the start offset. All 111 records were back in each of 3 trials | 106 | 106 |
  | An unclean election of a replica that ends at offset 100, in 1 trial | 200 | 100 |

  The first is the reported case. The [fix of the understated loss](bug-kafka-resume-understates-loss.md) had already removed it, which is why two trials on one broker had found nothing. In the second, the position 105 has no leader epoch, so the source stopped again with "no longer reaches offset 105", and that resume read from the oldest record.
- **Fix:** While a topic keeps its id, a resume never returns to the oldest record. A log that ends before the position continues at its end, and the error says so. A position that the brokers have again by the time of the diagnosis is retried. A stop that an earlier release stored without a position resumes at the last stored one, and stops again if that is still missing.
- **Test:** `KafkaContinuityIT.doesNotRepeatRecordsOfALogThatEndsBeforeTheSkippedOffsets` and `KafkaCheckpointTest`. The retry has no test.
- **Cost:** If such a log was replaced rather than truncated, its records up to the stop are skipped, as the error says. Brokers without topic ids still resume at the oldest record, because the topic can be a new one.
