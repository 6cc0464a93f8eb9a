# The compiler: one plan on every node

## Problem

The gateway names a flow by a hash, and a worker must run exactly that flow, possibly days later. Two analysts who write the same computation differently must get one flow id, or published windows and cached bars are not shared.

## What travels to the worker

| option | cost |
|---|---|
| a serialized plan | a second stored format with a case for each node type, and kernels that are lambdas |
| **the source, with what its names resolved to** | each worker compiles again |

Only the second was built. `bin/benchmark LanguageBenchmark` gives, warm, a median of 46 to 83 µs for a small flow, 340 to 550 µs with a plug-in (its jar is verified again) and about 3 ms for the 124 factors. The first is below 1% of the 30 ms budget of a tiny run, so the compiler was not tuned.

## Sharing

Each expression gets a Merkle hash when it is checked, and node ids only when an output reaches it. Common subexpressions, dead code and the flow id all follow from that. Defaults are filled in first, so `ts_mean(x, 5)` and `ts_mean(x, 5, min_count = 5)` are one node.

Constants are not folded in the plan. Folding `1 / 0` gives `null`, but the literal is key-bound and the quotient is not, so folding would change which rows a window has. The checker keeps the folded value beside the term, for options and record expressions, and folds with the engine's own kernels.

## Limits: a wrong guess

I assumed that limits on source size and nesting bound the compiler's work. Three things multiply it:

- A function that calls the previous one twice doubles with each line. Expansion now has a budget of 100,000 expressions.
- A name can stand for a list or a record expression of 1,000 terms. Each use now counts at its expanded size.
- Every aggregate hashed its input's `keys` list again: up to 20,000 keys in each of thousands of aggregates. An input is now hashed once.

The fuzz test (30,000 mutated flows) found none of these, and no crash. They came from reading the code for products of two limits.
