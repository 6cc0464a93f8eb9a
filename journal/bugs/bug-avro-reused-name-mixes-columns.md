# A new Avro field took the column of a renamed one

- **Found by:** a tester (a model), on the fixes of Kafka sources.
- **Symptom:** After `price` became `price_cents`, a later field `price` in dollars silently continued the column of cents.
- **Cause:** A renamed field gave up its former name if another field had it.
- **Fix:** The source stops and names both fields. Naming the renamed one in `--type` accepts the change.
- **Test:** `AvroRecordTest.refusesAnotherFieldWithTheFormerNameOfARenamedOne`.
- **Cost:** A schema that has a field under both names stops a source whose dataset has only the former.
