# A volume of `1,500` confirmed a stored European number format

- **Found by:** a tester, a model.
- **Symptom:** After a change to tabs, the price 187.125 was stored as 187125 and the volume 1,500 as 1.5. Under `--thousands-separator ,`, `187,125` beside `2.000` was misread too.
- **Cause:** The [check of grouped numbers](bug-stored-thousands-separator-scales-json-and-tab-files.md) took any number with the stored decimal separator as proof of the stored format, although both formats can read `1,500`. Cells of text columns counted as proof too.
- **Fix:** One pattern defines the numbers that both formats can read, and these prove nothing. Only a column that the dataset or `--type` makes numeric gives proof. Removing the proof altogether was rejected, because it would refuse a correct file with `1.200` and `186,5`. A file that mixes both formats is still read by the stored one. [`1,500` without a grouped number beside it](bug-stored-decimal-comma-reads-grouped-integer-as-fraction.md) was fixed later.
- **Test:** `SourceSpecIT.refusesAnAmbiguousNumberThatNoNumericColumnResolves`.
- **Cost:** After a change of format, a correct file or feed batch with a grouped number, whose separators all precede three digits, needs its flag again.
