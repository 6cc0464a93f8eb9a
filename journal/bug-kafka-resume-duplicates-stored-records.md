# After a broker's crash, `kafka resume` stores records twice

Open. No fix was completed.

- **Found by:** a tester, a model.
- **Severity:** wrong answer, silent and permanent: duplicates enter sums and counts, and a revert cannot drop a feed's rows.
- **Promise:** K1, "every record is appended once ... in partition order". The operator accepted only the loss of offsets 100 to 104. (K9's "oldest remaining record" is followed literally.)
- **Trigger:** a source has stored offsets 0 to 99, and stops because `deleteRecords` removed those below 105. The broker is killed before it has checkpointed that start offset (every 60 s by default), so offsets 0 to 104 are back after its restart. `kafka resume` reads from 0, and 100 records are stored twice. The history check found it with three brokers and default checkpoint intervals: seed 10404, 1,760 duplicates. Not tried: a failover to a replica whose own retention has kept older segments, which should do the same.
- **Cause:** for deleted offsets, `TopicReader.describeDiscontinuity` drops the partition's position from the resume checkpoint, so `addStartPositions` takes the broker's earliest offset even if it is below the stored one. `kafka-resume-understates-loss` has the same cause in the other direction.
- **0.4.0:** has it too.

