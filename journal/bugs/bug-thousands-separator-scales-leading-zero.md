# A thousands separator scaled a number with a leading zero

- **Found by:** a tester, a model.
- **Symptom:** `0.921` was stored as 921.
- **Cause:** The pattern of a grouped number accepted any first digit.
- **Fix:** It needs a first digit other than 0, so the cell is refused.
- **Test:** `MisreadTest.refusesAGroupedNumberThatStartsWithZero`.
- **Cost:** A zero-padded number with groups, such as `012.500`, is refused too.
