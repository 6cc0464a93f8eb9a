# A stored `--encoding` garbled the records of a Kafka source

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** With the specification of windows-1252 files, a key with an accent continued under another spelling.
- **Cause:** A record's JSON was validated as UTF-8, and then decoded with `--encoding`. So that flag could garble a record, but never read one in another encoding.
- **Fix:** A Kafka source ignores `--encoding`.
- **Test:** `KafkaRecordDecoderTest.readsJsonAsUtf8UnderTheEncodingOfASpecificationsFiles`. `refusesJsonInAnotherEncoding` passes with and without the fix.
- **Cost:** A source that has garbled a key continues it under the correct spelling.
