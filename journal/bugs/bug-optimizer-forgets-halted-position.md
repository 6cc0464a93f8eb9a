# A halt sold a position at no cost

- **Found by:** a tester, a model.
- **Symptom:** A held key without a price for one day got a null weight. The others took its budget, and its next `previous` counted as 0.
- **Cause:** A key with a null argument was no member, whatever its position.
- **Fix:** The compiler adds an element-wise check, which fails for a key that has a position and no weight. The error names the key, and how to hold or sell it. Holding it by default would keep delisted keys for ever. Only a bar without any member holds all positions: my first version failed there too, and so failed every backtest whose range passed its last record. The check is not in the kernel, because a batch run need not evaluate a key that is no member.
- **Test:** `RiskModelTest.heldKeyWithoutAnArgumentFailsInEveryModeUnlessTheFlowHoldsOrSellsIt` and `barWithoutMembersKeepsThePositions`.
- **Cost:** A new submission whose keys leave its universe fails until its `previous` says that they are sold. `optimal_portfolio.flow` needed that line.
