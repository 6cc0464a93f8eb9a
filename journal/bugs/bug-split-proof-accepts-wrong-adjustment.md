# The split proof accepted a factor in the wrong direction

- **Found by:** a tester (a model).
- **Symptom:** A flow adjusted a price and a volume correctly, and also divided their product by the factor, so the traded value doubled at a split. Another divided a volume by the factor.
- **Cause:** Each application of a factor was assumed to be right by itself.
- **Fix:** In language version 6, each application states a linear equation for the exponents of its columns, and `ColumnUnits` refuses one that contradicts the earlier ones.
- **Second fix:** The text of a single `sum(p.volume) / f` is right for ratios that are stored as 0.5 for a split of 2, so a refusal by name would break correct flows, and a note let the wrong answer through. `SplitDirections` asks the data instead: it refuses an adjustment that enlarges the column's jump at every sampled split. That also finds inverse ratios and unlisted names. A failure check in the plan was rejected, because one odd split could stop a running stream.
- **Test:** `SplitAdjustmentTest.refusesContradictoryAdjustments`, and `test_split_directions.py`.
- **Cost:** A gateway reads the ratios once, and again when they have doubled. It reads the segments around up to 10 splits only if the name does not confirm the direction, or most ratios are below 1. A repeat of a wrong flow can be refused once its splits are imported.
- **Not fixed:** [Computed ratios and products](bug-reversed-adjustment-of-expression.md) are not sampled. The equations skip `if`, and keep the values under different `where` conditions apart, because one column can hold both prices and quantities.
