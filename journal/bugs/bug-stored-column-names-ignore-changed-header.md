# A stored `--column-names` ignored a changed header

- **Found by:** a tester, a model.
- **Symptom:** After the vendor swapped two columns, opens were stored as closes.
- **Cause:** Only the number of fields was compared.
- **Fix:** A specification records the header that it replaced, and `SpecPremises` refuses another. Titles, dates and the file's own key are not compared, because they change with every file of sources such as FRED.
- **Test:** `SecondDeliveryIT`, `SourceSpecIT.acceptsAFileThatContradictsAStoredFlagWithTheRemedy` and `acceptsAReplacedHeaderThatNamesEachFilesSeries`.
- **Cost:** A specification of 0.6.0 has no header yet, and records that of its next file unchecked.
