# An Avro alias ended a column without a note

- **Found by:** a tester (a model), on the clients and connectors.
- **Symptom:** A value field `symbol`, stored as `symbol_value`, was renamed with an alias, and its column was null from then on. A column also ended if the new name was a column already or `record_id`, or if the schema that connected two names arrived after both.
- **Cause:** `AvroFields.isKnown` compared a field with the columns without the suffix. And a field whose own name was known was read under it, whatever else its aliases led to.
- **Fix:** The suffix has one definition, `ColumnNames.toValueName`, which the check of bytes in a number column now uses too. If the names that aliases connect have several columns or roles, the source stops, unless `--type` names one of them.
- **Test:** `AvroRecordTest.keepsTheSuffixedColumnOfARenamedFieldWithAReservedName` and `refusesAnAliasBetweenTwoColumnsOrAColumnAndARole`.
- **Cost:** A source whose column release 0.6.0 has split at a rename stops after the upgrade, until it has that `--type`. With schemas out of order, the records before the connecting schema are in the second column already.

The tester also saw the decimal 10000000000000001.00 rounded in a batch with fractions, and refused alone. Such a decimal now gets a chunk of its own, so the boundaries of polls do not decide (`refusesAWholeDecimalThatItsColumnWouldRoundAlsoBesideFractions`).
