"""Builds a flow in Python, sweeps its lookback over the dataset `trades`, and compares the runs."""

import fenceline
from fenceline import ops

flow = fenceline.FlowBuilder("built_reversal", calendar="XNYS", bar="30m")
trades = flow.add_input("trades")
n = flow.add_param("n", 5)
close = ops.last(trades.price, where=trades.in_session)
ret = ops.log(close / ops.lag(close, 1, scope="session"))
flow.add_outputs(score=-ops.cs_zscore(ops.ts_sum(ret, n, min_count=1)), ret=ret)

if __name__ == "__main__":
    client = fenceline.connect()
    runs = client.run_sweep(flow, {"n": [2, 4, 8]}, tags=["reversal"])
    print(fenceline.summarize_runs(runs, "score", "ret", other_signals={"n2": (runs[0], "score")}))
