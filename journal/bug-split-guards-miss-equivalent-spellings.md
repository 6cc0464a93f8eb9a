# The guards for adjusted prices miss equivalent spellings

Open. The scaled logarithm is fixed, and the factor inside a product is not.

- **Found by:** a tester, a model.
- **Symptom:** A constant price with a split was published as a move by a state over `log(close) / log(10)`, and by `latest(p.close, 5d) / (factor * fx)`. The values follow the language's rules, but their refusal was missing.
- **Cause:** `FactorPower` lost a logarithm at `*` and `/`. `Adjustment` takes a factor times any per-key value for an adjusted value.
- **Fix:** From language version 4, a logarithm keeps its dependence through a constant factor or divisor.
- **Remainder:** `latest(p.close, 5d) / (factor * fx)` has the same form as `latest(s.short_interest, 20d) / (factor * volume)`. The compiler knows no units, so it would refuse that ordinary flow too.
- **Test:** `StateValueTest`. `known-bugs/split-guards-miss-equivalent-spellings/repro.py` shows the remainder.
