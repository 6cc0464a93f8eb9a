# `key_from_filename` made keys of placeholder names

- **Found by:** the clients tester, a model.
- **Symptom:** A producer stored the keys "batch 0" and "batch 1", and standard input the key "stdin".
- **Cause:** The name that labels a source in errors was used as its file name.
- **Fix:** Feed batches, `feed send -`, new Kafka sources and uploads without `file_name` refuse the option.
- **Test:** `FeedIT.refusesKeyFromFilenameWithoutAFileName` covers the first two.
- **Cost:** None.
