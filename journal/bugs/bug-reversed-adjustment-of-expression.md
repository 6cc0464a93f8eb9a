# A reversed adjustment with computed ratios is accepted

Open. The script is `known-bugs/reversed-adjustment-of-expression`.

- **Found by:** reading [the check of single columns](bug-split-proof-accepts-wrong-adjustment.md).
- **Symptom:** The price `last(p.p) * adjustment_factor(s.new / s.old)` falls by 75% at a split of 2.
- **Cause:** The gateway samples stored columns, and evaluates no expression. The same holds for a product of columns, input flows, and data with over 128 MiB around a split. One or two splits of a column with an unlisted name give only a note, because a volume can fall by chance.
- **Left to try:** Evaluate both expressions on the sampled records, with the engine's evaluator of records.
