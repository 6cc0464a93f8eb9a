# A review of the changed tests

A developer (a model) who wrote none of these changes read every removed or changed line of the existing tests from 388ef60d to 7ca87504, and some of the tests that were eased earlier. The question was whether a test had become weaker without a documented change of behaviour.

## Restored

| Test | What was weaker | Now |
|---|---|---|
| `AccessControlIT` | It retried a refused submission, which hid [a bug](bugs/bug-upstream-run-of-ended-reader-takes-quota.md) | It submits once |
| `FlowCompilerTest` | It refused format 99 instead of the next one | It refuses the next one |
| `FlowAgreement` (f1cce2ba) | Two seeds instead of three, and no window of 2 minutes | Three seeds, with windows of 1, 3 and 2 minutes |

`RestatedLagsTest` lost two cases from its list of safe flows, and did not get them as refused ones. At the time of the review, `lag(at_key(close, "SPY"), 1) * ret` was refused, and `cs_rank(lag(close, 1)) * ret` was accepted.

## As strict, or changed with the behaviour

| Test | Why |
|---|---|
| `TwoTimesIT`, `SourceSpecIT`, `test_import_values.py` | A copy of a late export needs `--known-time`, a file with the default columns can be refused, and a feed reads by a specification only if it names one. The tests assert those refusals, and the rows as before |
| `LiveAggregatorTest` | It counts full slabs instead of allocations. The bound is still 4,096 pages |
| `RiskModelTest`, `test_research_recovery.py` | Their flows now say that a key without an argument is sold. A new test has the failure otherwise |
| `test_training.py` | Its horizons of 1 with a delay are refused now, which a new test asserts. The values are still exact |
| `TreeModelTest` | It removes the names from a file that is refused with them, and asserts that refusal |
| `SharedColumnsIT` | The executor `mixed` is gone. The log still has to show the fallback |
| `BucketTakeoverIT`, `LogReplayTest`, `UpgradeIT`, `StepLogTest`, `PythonPluginTest` | They follow a new default or signature, or assert more |
| Every class with `withoutFaults()` | None kills, pauses, restarts or cuts off a node. The factor does not change leases, which `StorageLimitsIT` outlasts |
| `FeedRepeatIT` (438a16c3) | With the earlier key, the import is refused too, by the earlier check of a missing record id |
| `RaftShutdownTest` (73b595dd), `PublicationIT` (9121628b), `RowPoolTest` (8c636330), `AccessControlIT` (5fde1683) | A wait or a setup was corrected, or the assertion became exact |

## Weaker, and left so

- `StreamMemoryIT` is new, and 90985157 moved its batch runs to larger heaps. Its streams keep the small ones, but it no longer shows that such a batch run ends on 128 MiB.
- The longer timeouts of `SocketTransportTest`, `SweepHeapIT`, `CoordinatorHeapIT`, `LargeModelIT` and `WorkerMemoryIT`. The earlier ones measured the machine.
- `WorkerMemoryIT` uploads two models at once instead of one for each core, and `test_research_recovery.py` requires a peer's check before its faults instead of after them.

The changes to the history check, the fault campaign and the desk's checks were not reviewed.
