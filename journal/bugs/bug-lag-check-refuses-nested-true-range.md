# The look-ahead check refuses a true range that is nested to the right

Open. Its script is `known-bugs/lag-check-refuses-nested-true-range`. No fix has been tried.

- **Found by:** a tester, a model.
- **Symptom:** `cs_mean(tr / lag(tr, 1))` is refused as look-ahead if `tr` is `greatest(high - low, greatest(abs(...), abs(...)))`, or a true range divided by the close. So is `log(if(close > 5, growth, 1))` minus a lagged rate. The true range runs if it is nested to the left. This is a regression: the script passes at e7443157.
- **Cause:** By the tester's reading, `LagAnalysis.isRange` looks for `abs` only among the direct operands, and a quotient loses the mark. `BarProbes.evaluateFlatGuard` evaluates `if` only with a null branch, and not with two equal ones.
