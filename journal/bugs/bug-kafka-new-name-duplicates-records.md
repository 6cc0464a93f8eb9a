# A Kafka source under a new name stores a topic twice

- **Found by:** the manual's own caveat
- **Trigger:** A source without record ids is added again under another `--name`, with `--repeats records`.
- **Symptom:** Every record is stored a second time, as a separate record.
- **Cause:** Offsets belong to the source's name.
- **Fix:** Such a source is refused if another name has stored records of the same topic id in the dataset. With record ids or `--repeats revisions`, reading again adds only versions, and stays allowed.
- **Test:** `KafkaIT.refusesNewNameThatWouldDuplicateUnnumberedRecords`.
- **Cost:** A checkpoint of 0.4.0 does not say whether its records had a `record_id` field, so under `--repeats records` such a source needs `--record-id`.
