# A feed ignored its specification's `--repeats`

- **Found by:** a tester, a model.
- **Symptom:** Three trades with one timestamp became revisions of one record.
- **Cause:** Only the options that describe cells were taken from the specification.
- **Fix:** `feed send`, the opening of a producer and `kafka add` take its rule too. A batch by a specification is refused if its producer has another rule.
- **Test:** `SourceSpecIT.feedsByTheRepeatsOfTheSpecification`, and `test_feeds_by_the_repeats_of_a_specification`. No test covers a Kafka source.
- **Cost:** One more query for a batch by a specification whose rows lack ids.
