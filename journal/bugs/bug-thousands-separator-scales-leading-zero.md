# A thousands separator scaled a number with a leading zero

- **Found by:** a tester, a model.
- **Symptom:** `0.921` was stored as 921.
- **Cause:** The pattern of a grouped number accepted any first digit.
- **Fix:** Zeros followed by one group are no grouped number, so the cell is refused. The first fix also refused padded numbers such as `001,234.50`.
- **Test:** `MisreadTest.refusesAGroupedNumberThatStartsWithZero`.
- **Cost:** A padded number below 1,000 without a fraction, such as `000.500`, is refused too.
