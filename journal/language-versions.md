# Changing an operator's bytes

**Problem.** `1 or null` was null, a correlation could be 1.0000000000000002, and a 25-hour session had two daily bars. Each fix changes bytes that clusters have published under a flow id, and a published window must stay reproducible.

| option | outcome |
|---|---|
| Raise the one kernel version | Rejected: every flow gets a new id, and every stream and cached bar is lost for a change that touches few flows. |
| Hash a version with each changed operator, and delete the old kernels | Rejected: a worker compiles the stored source again and gets another id. Streams with an `and` would fail at the upgrade, and their windows could never be verified. |
| The same, and a stored definition compiles under its own language version | Chosen. It costs four superseded definitions and one flag of `Schedule`. Of the nine conformance flows, the three that use a changed operator got new ids. |

For long sessions, the id hashes the grid's step in place of the duration. The step of `1d` is the longest session's length only if that exceeds a day, so no other calendar's flows changed.

**Stale prices.** Refusing every expression that contains both `latest` and `adjustment_factor` would refuse `if(latest(listed), close, null) / factor`, and `ffill(close / factor, 5) * factor`, which are right. The checker therefore tracked four classes through arithmetic, and ignored conditions. [One analysis](split-adjustment.md) has replaced that.

**Feature order.** The names of `let`s are not part of a flow's id, so a check in the kernel would make two submissions of one id behave differently. The gateway checks at submission, against the names in the model's stored versions. A first idea, to refuse any one misplaced name, would refuse `ts_std(close, 20)` as the first feature of a model whose third is `close`.

**Model files.** The reader lists the fields that it knows. 70 models of XGBoost 3.4.2 and LightGBM 4.7.0 (every supported XGBoost objective, with dart, forests and constraints) were all accepted, and agreed with the libraries to 1.6e-7.

**Plug-ins.** Common methods with unspecified results are redirected to `PinnedMethods`, which give JDK 25's results, so no id changed. Rare ones, and those that need a whole class (`PriorityQueue`, `SplittableRandom`), are refused for new flows.
