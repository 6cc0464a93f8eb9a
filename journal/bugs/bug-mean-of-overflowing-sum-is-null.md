# A mean whose sum overflows is null

No promise is broken. Found by the journal or the manual. The mean of 1e308 and 1e308 is null, because `SumFold` rounds the exact sum before it divides.

This is the overflow rule that the language states for every operator but `sum`, and all modes agree on it. Dividing in arbitrary precision would be a small change, but it changes the bytes of windows that are already published. So every flow with a `mean` would need a new id and would be computed again, for values above 1e307 only. It was not changed.

`sum` itself is exact when only a partial sum overflows: `FoldTest.sumIsExactIfOnlyAPartialSumOverflows`.
