# Statistics of a VWAP fail if its int64 weights reach 2^53

Open. Its script is `known-bugs/vwap-of-large-int64-weights-fails`. A tester, a model, found it in a fix that stays, because the wrong answer that it removed was worse. No repair has been tried.

- **Kind:** broken promise. A regression against 7ca87504 and 0.6.0, which both pass the script.
- **Promise:** docs/language.md, "Large integers": other arithmetic does not fail by itself. The new sentence on weighted means describes this behavior, but is meant for a mean *of* int64 values.
- **Trigger:** `vwap = sum(t.price * t.size) / sum(t.size)`, with int64 sizes of 2^53 or more (tokens in their smallest unit), in `diff`, `ts_std` or `cs_zscore`. Also `ts_std(sum(t.size, where = t.side == "B") / sum(t.size), 5)`, even if only the sum is that large.
- **Expected:** results, since the rounding of a weight is a relative 1e-16 and nothing cancels.
- **Happened:** the run fails with `LIMIT_EXCEEDED`.
- **Cause:** 0eea7680. `IntegerCancellations` carries an int64 through any product in a record, and through a quotient by any `sum`, even a sum of the same column, which removes its scale.
- **Repeated:** 2 of 2 (the script and a probe). The control passes.
