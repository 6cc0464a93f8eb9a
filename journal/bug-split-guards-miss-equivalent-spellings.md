# The guards for adjusted prices miss equivalent spellings

Open.

- **Found by:** a tester, a model.
- **Symptom:** A constant price with a split was published as a move by a state over `log(close) / log(10)`, and by `latest(p.close, 5d) / (factor * fx)`. The values follow the language's rules, but their refusal was missing.
- **Cause:** `FactorPower` loses a logarithm at `*` and `/`. `Adjustment` takes a factor times any per-key value for an adjusted value.
- **Attempt:** 8ce8bbe1 followed a logarithm through a constant factor. It also refused the split-invariant state `5 * l - ts_sum(l, 5)`, which 0.4.0 compiles, and was undone.
- **The product:** `latest(p.close, 5d) / (factor * fx)` has the same form as `latest(s.short_interest, 20d) / (factor * volume)`. The compiler knows no units, so it would refuse that ordinary flow too.
- **Test:** `known-bugs/split-guards-miss-equivalent-spellings/repro.py` shows the product.
