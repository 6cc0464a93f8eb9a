# Proving that a split is no price move

## Problem

`adjustment_factor` is right only beside a value of its own bar, and a state or first release freezes a price in that bar's shares. Three guards looked for known wrong forms, and each release found [more](bugs/bug-split-guards-miss-equivalent-spellings.md). A property test that compares generated returns over data with splits and over adjusted data failed on the old compiler at its sixth flow.

The compiler knows no units. `latest(p.close, 5d) * (fx / f)` is wrong and `latest(p.fx, 5d) * (close / f)` is right, and they have one form. A sound rule must refuse both, so the user needs a way to say which is which.

## Options

None but the last was built, so the others have no numbers.

| option | verdict |
|---|---|
| More patterns | The default stays acceptance, which is the cause |
| Infer each column's exponent from linear constraints | It shows that some units make the flow right. The reported flow is right if `fx` counts shares and `close` does not, so it would pass |
| Only `adjust`, and no `adjustment_factor` | Sound, but it breaks every flow that adjusts prices |
| In a flow with `adjust`, take the other columns as invariant | A forgotten `open` or volume is silently wrong |
| Adjust `latest` by lowering it to `ffill` | With a calendar, the bar count depends on sessions that can change, and it would be part of the id. It is refused, and the message names `ffill` |
| A type for each value, refusal by default, `adjust` and `split_invariant` | Chosen |

## Design

`SplitBasis` says in whose shares a value is: the window's last bar's, its own bar's, or none. `SplitDegree` is its exponent for each factor, as a power or as a logarithm. An operator that `SplitDegrees` does not list, such as a plug-in or a later built-in, gives an unknown degree, so an omission causes a refusal.

The one assumption is that a factor which is applied to a recorded value of its own bar adjusts it. `sum(p.volume) / f` is therefore accepted, although it is wrong, unless [the flow contradicts itself](bugs/bug-split-proof-accepts-wrong-adjustment.md). `adjust quantity` names the direction instead.

At the window's last bar, adjusted and recorded values are equal, whatever their unit. So `close * sum(p.volume)` is a valid output, and only reading its earlier bars is refused.

Conditions and ranks have no unit. `lag(first_release(cs_rank(close)), 1)` differs from the result over adjusted data, but it is the position that was held, so it is accepted.

`adjust` lowers to the nodes of the explicit spelling. The engine, the reference evaluator and all ids are unchanged. The old guards are deleted, because a stored definition passed them when it was submitted.

## Results

| check | result |
|---|---|
| 20,000 explicit and 20,000 declared spellings, in the reference evaluator and in batch, replay and live mode | no accepted flow differed from adjusted data |
| accepted among the first 500 of each; the generator places lags and factors at random | 70 explicit, 194 declared |
| 1,098 flows: the examples, the benchmarks' flows, and signals from the desk's building blocks | all compile with the ids of 0.5.0 |

Nine state expressions that the old tests accepted are now refused. Two of them, such as `100 * log(c * adjustment_factor(t.x))`, kept the unadjusted price. The others mix a recorded with an adjusted price, or cancel in a way that is not derived.

## Wrong guesses

- The first property test divided one key's price by another's and expected no change. That ratio is no return.
- The first version stopped at the flow's boundary. Each window of a result is a first release, so a reader's lag of an adjusted output had the same bug. The input's binding now lists such outputs.
- Versions from before 0.6.0 were not analyzed, and submitting one again keeps its version. On an upgraded cluster, a tester's reader of such a version showed -52% at a split. They are now analyzed without being refused: a value that the rules would refuse counts as one that a split changes (`LanguageVersionTest.listsTheAdjustedOutputsOfAStoredFlow`). Their stored bindings lack the lists of their own input flows, which [are now derived for each new reader](bugs/bug-upgraded-chain-shows-split-as-price-move.md).
