# The look-ahead check took a signal in a string column for a price

- **Found by:** a tester (a model), as a regression of [the rule for screens](bug-lag-check-refuses-screened-momentum.md).
- **Symptom:** A column of returns selected the lag of `rating == "buy"`. Noise with 2% revisions had a Sharpe ratio of 5.5, without a note.
- **Cause:** Only a numeric column counted as a signal.
- **Fix:** A lag that reads a string no longer has the exemptions of prices and quantities. A string is still no return, so it may select any lag.
- **Test:** `GeneratedBacktestTest.indirectProfitNeedsFirstRelease`.
- **Cost:** The lag of a rank within sectors needs a mark again if a threshold on an unlisted column selects it. A bare flag may still select it, since most strings are groups; a flag that is the sign of a return is therefore missed.
