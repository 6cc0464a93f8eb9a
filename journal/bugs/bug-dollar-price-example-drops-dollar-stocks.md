# The manual's price in dollars was null for stocks in dollars

- **Found by:** a tester, a model.
- **Symptom:** A sum of that expression omitted the dollar stocks.
- **Cause:** It looked up the rate `USDUSD`, which sources seldom have.
- **Fix:** The manual uses 1 for dollars, as `examples/options/options.flow` does.
- **Test:** `ExamplesIT.optionsReachTheirUnderlyingAndItsCurrency` covers that spelling. No test reads the table of the manual.
- **Cost:** None.
