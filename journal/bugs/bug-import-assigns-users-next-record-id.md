# An import assigned the user's next record id

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After a record with the id 1003, a row without an id at the same key and event time got 1004 under `--repeats records`. The user's own record 1004 then replaced it.
- **Cause:** Assigned ids and users' ids shared one range. A raised base and a gap each covered only some writers.
- **Fix:** Imports, feeds and Kafka sources assign only from the reserved range of `AssignedIds`. A supplied id in it is accepted, because exports and hashed ids need that, and later assigned ids lie above it. A revision without an id takes the assigned id of the only stored record. The gap is deleted.
- **Test:** `FeedRepeatIT.assignsNoRecordIdThatAUserSendsLater`, `assignsRecordIdsAboveThoseOfACopiedExport` and `refusesANewRecordIdThatIsTheIndexOfAnImportedRecord`.
- **Cost:** Release 0.4.0 documented the ids 0, 1, 2 for imports, so a row with such an id can be a correction or a new record. It is refused with both remedies. A feed batch with a late row and an id below the dataset's row count costs one more catalog read. Ids that 0.4.0 assigned stay as they are.
