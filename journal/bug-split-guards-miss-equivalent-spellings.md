# The guards for adjusted prices miss equivalent spellings

Open. The scaled logarithm is fixed, and the product is not.

- **Found by:** a tester, a model.
- **Symptom:** A constant price with a split was published as a move by a state over `log(close) / log(10)`, and by `latest(p.close, 5d) / (factor * fx)`. The values follow the language's rules, but their refusal was missing.
- **Cause:** `FactorPower` loses a logarithm at `*` and `/`. `Adjustment` takes a factor times any per-key value for an adjusted value.
- **Fix of the logarithm:** From language version 4, `FactorDependence` tracks the coefficient of the factor's logarithm, and a state is refused only if that is proved not to be 0. An unknown dependence is accepted, as with two different factors, or an unadjusted value that could cancel the factor. The earlier attempt 8ce8bbe1 took unknown for 0, refused the invariant `5 * l - ts_sum(l, 5)`, and was undone.
- **The product:** `latest(p.close, 5d) / (factor * fx)` has the same form as `latest(s.short_interest, 20d) / (factor * volume)`. The compiler knows no units, so it would refuse that ordinary flow too.
- **Test:** `StateValueTest.refusesAScaledLogarithmOfAnAdjustedPrice` and `acceptsScaledLogarithmsThatCancel`. `known-bugs/split-guards-miss-equivalent-spellings/repro.py` shows the product.
