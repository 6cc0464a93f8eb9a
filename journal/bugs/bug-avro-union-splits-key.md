# A long key in a union with double got a decimal point

- **Found by:** a tester (a model), on the fixes of Kafka sources. It was never released.
- **Symptom:** The key 10107 became `10107.0`.
- **Cause:** The integer was made a double, only so that a new column would be `float64`.
- **Fix:** It becomes a decimal, which gets that column and keeps its spelling.
- **Test:** `AvroRecordTest.keepsTheSpellingOfNumbersInKeys`.
- **Cost:** None.
