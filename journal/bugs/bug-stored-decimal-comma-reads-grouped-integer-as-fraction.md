# A stored `--decimal-comma` read a grouped `1,500` as 1.5

- **Found by:** a developer, a model, while fixing [a related bug](bug-grouped-volume-confirms-wrong-number-format.md).
- **Symptom:** A source changed to tabs and to the US format. If no number in the file had a point, `1,500` was stored as 1.5.
- **Cause:** After a change of format, only a number with the stored thousands separator counted as ambiguous.
- **Fix:** A comma before three digits is ambiguous under `--decimal-comma` too, unless a numeric column has a number that only the stored format can read, such as `186,5`, `0,125` or `1'200`. An earlier attempt was undone because `SecondDeliveryIT` required a file with tabs whose only fraction is `143,295` to be accepted. Nothing tells that file from the misread one, so it is refused now, and the test's file has a second fraction. A stored `--thousands-separator ,` still reads `2.000` as 2, as an import without flags does: refusing it would stop ordinary prices with three decimals.
- **Test:** `SourceSpecIT.refusesAnAmbiguousNumberThatNoNumericColumnResolves` and `acceptsThreeDecimalsBesideANumberThatOnlyTheStoredFormatHas`.
- **Cost:** After a change of its format or delimiter, a correct file or feed batch in which every fraction is ambiguous needs `--decimal-comma` again. A Kafka source with such a specification is not checked.
