# `feed send` rounds the long ids that it has stored when later rows have short ones

- **Found by:** the clients tester, a model
- **Trigger:** plain use. One CSV file for a new dataset has 19-digit order ids in its first rows, and then 300,000 rows with short ids, as from another venue.
- **Symptom:** exit 0 and no note. The column ends as float64, and three distinct acknowledged ids are all read back as 1.2345678901234568E18. Feed rows cannot be reverted.
- **Cause:** `FeedDecoder` inferred types again for each chunk, and short integers infer as float64.
- **Fix:** A column keeps the type of its first values.
- **Test:** `FeedDecoderTest.keepsIntegerTypeAcrossChunks`.
- **Cost:** A fraction after such ids stops the feed, unless `--type` makes the column float64.
