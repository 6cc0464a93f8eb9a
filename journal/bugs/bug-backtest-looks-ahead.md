# A backtest looked ahead silently

**Problem.** `lag(x, 1)` is the previous bar as restated at the as-of time. Over filings whose event time is the period's end, that bar
contains today's filing. On random-walk prices with a jump on each filing day, `cs_sum(lag(weight, 1) * ret)` had a Sharpe ratio of 8.73,
against 0.08 with `first_release`. No window used a record too early, so neither verification nor drift showed it.

**Fix.** A new submission must say `first_release` or `restated` in [two cases](../../docs/language.md#lags-that-can-look-ahead).
`LagAnalysis` finds the calls during compilation, and the gateway refuses them where it plans a new run, after it has looked for a repeat of an
idempotency key. `LookAheadIT` failed in all 6 cases without that step. `RestatedLagsTest` and `DatasetDelaysTest` cover the rules.

## Options

None of the rejected options was built.

| option | decision |
|---|---|
| Make `lag` read first releases | Rejected. It changes published values, and a return needs the corrected and adjusted earlier price |
| A plan node for `restated` | Rejected. Hashes, sharing and every plan rewrite would have to skip it. The analysis follows the checker's values instead |
| `restated` covers every lag above it | Rejected. `diff(restated(earnings), 252)` is the remedy for a growth rate, and would then cover the backtest of that growth rate |
| Refuse only `*`, correlations and regressions | Extended to `if` and `by`, which are how the language spells a portfolio of the top keys. A universe of `if(lag(cs_top(...), 1), x, null)` now needs a mark too |
| Treat every lag of a value with a cross-section in it alike | Rejected. A price masked by `cs_top` would make `close / lag(close, 1)` a lagged weight. A lag that meets the same cross-section at a later bar is a change |
| Buckets at fixed powers of two | Rejected. The limit is one bar after the *bar's end*, so a delay alone is ambiguous by a whole bar, and by a weekend under a calendar. Each bucket keeps a record's event time |
| A histogram in each feed batch's entry | Rejected. The commit stamps the known time later, and each batch's log entry would grow. Batches are small and soon compacted |
| Look up each late sample in earlier segments | Rejected, because it reads segments. Without any rule, three redeliveries of a price history make 75% of its rows look late. Key counts estimate it until a compaction makes it exact |

The buckets are samples of event and known times, as `DelayChecker` uses, so its refusal can move to them and stop reading segments. They have no keys.

## What it does not catch

- A late series in a mostly timely dataset, even if `keys` selects only that series, unless the flow lags a cross-section.
- A per-key signal over timely records that are revised later.
- `cs_rank(lag(x, 1)) * ret` over timely records. It has the form of a momentum signal times another signal.
- If no store can serve an older segment, the run gets a note instead of the check.
