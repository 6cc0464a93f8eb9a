# The split proof accepted a factor in the wrong direction

- **Found by:** a tester (a model).
- **Symptom:** A flow adjusted a price and a volume correctly, and also divided their product by the factor, so the traded value doubled at a split. Another divided a volume by the factor.
- **Cause:** Each application of a factor was assumed to be right by itself.
- **Fix:** In language version 6, each application states a linear equation for the exponents of its columns, and `ColumnUnits` refuses one that contradicts the earlier ones. A single `sum(p.volume) / f` cannot be refused, because the same text is right for ratios that are stored as 0.5 for a split of 2. A run notes it if the column is named like a quantity, and the reverse for a price.
- **Test:** `SplitAdjustmentTest.refusesContradictoryAdjustments` and `notesAnAdjustmentThatContradictsItsColumnName`.
- **Not fixed:** A single reversed adjustment of a column with another name has no note. The equations skip `if`, and keep the values under different `where` conditions apart, because one column can hold both prices and quantities.
