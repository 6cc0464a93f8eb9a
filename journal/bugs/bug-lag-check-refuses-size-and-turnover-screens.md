# The look-ahead check refuses momentum among large or liquid stocks

Open. Its script is `known-bugs/lag-check-refuses-size-and-turnover-screens`. A tester, a model, found it in a fix that stays, because the wrong answer that it removed was worse. No repair has been tried.

- **Kind:** broken promise (false refusal). A regression against 7ca87504 and 0.6.0, which both pass the script.
- **Promise:** docs/language.md lists as safe a lag that a universe selects, and one that a later quantity divides. Its new sentence on `market_cap` and `turnover` withdraws that; the journal does not list this cost.
- **Trigger:** `cs_mean(if(market_cap > cs_median(market_cap), momentum, null))`, the same with `cs_quantile`, `turnover > ts_mean(turnover, 5)`, or `momentum / ts_mean(turnover, 5)`.
- **Expected:** accepted, as the equivalent `cs_rank(market_cap) > 0.5` and `cs_top(market_cap, n)` are.
- **Happened:** `COMPILE_ERROR`, "'lag' can look ahead". The error asks for marks on the lags.
- **Cause:** 76e10b17 makes these columns `ValueKind.PRICE`. `combineOperands` gives `RETURN` for any two prices, even a value and its own cross-sectional median. A `turnover` is often volume / shares and has no price.
- **Repeated:** 2 of 2 (the script and a probe). The control passes.
