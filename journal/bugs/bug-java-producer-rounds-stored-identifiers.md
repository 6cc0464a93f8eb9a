# One float from a Java producer widened an int64 column, and rounded its stored identifiers

- **Found by:** a tester, a model.
- **Symptom:** After a native batch with a fraction or a float beyond 2^53, two acknowledged order ids were both read as 1.152921504606847E18, without a note.
- **Cause:** A native batch widens a column without a `--type`, because its sender may have chosen the type before the column existed. Nothing looked at the stored values.
- **Fix:** `WideningCheck` reads the column before it widens, and refuses the batch if it has an integer of 2^53 or more. Refusing every widening would have stopped feeds whose sizes were imported as integers. The gateway cannot tell `feed send --type` from a Java producer, so that is refused too.
- **Test:** `FeedIT.refusesNativeFloatThatWouldRoundStoredIntegers`.
- **Left:** The feed waits for the check, so it reads at most 1,024 segments and about 256 MiB. A larger dataset gets a note, and its rare large integers can be missed. So can one that another producer commits during the check.
