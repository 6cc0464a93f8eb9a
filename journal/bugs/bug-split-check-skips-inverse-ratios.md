# The split check skipped inverse ratios if most splits were reverse splits

- **Found by:** a tester, a model.
- **Symptom:** With old shares per new share as the ratio, returns at the splits ranged from -94% to +39,900%, without a note.
- **Cause:** If the name agreed and most ratios exceeded 1, the check read no price.
- **Fix:** That guess is deleted. Such a flow reads one split, and the others only if that contradicts it.
- **Test:** `test_refuses_an_adjustment_that_enlarges_the_jumps`.
- **Cost:** The first adjusted flow over new content reads the segments around one split.
