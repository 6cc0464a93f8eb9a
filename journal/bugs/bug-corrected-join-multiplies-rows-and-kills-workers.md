# Corrections of a joined record multiplied rows and ended the workers

**Found by:** a developer, a model.

**How it showed:** An `asof` of 2 million trades against a rate with 7 corrections ended both workers, with heaps of 950 MB. So did eight concurrent runs over 350,000 trades.

**Cause:** Each correction adds a version of every joined row, which no estimate counted.

**What failed:** A limit on those rows refused a join that 0.4.0 computes, and concurrent runs below the limit still ended the workers.

**Fix:** A join stops at 131,072 versions beyond those that its inputs explain. The key is then folded for halves of the steps, each with the records as they were
during those steps, until the versions fit. One step needs one version of each row, so nothing is refused. `StepRangeMerger` turns the folds into the cells and revisions of one.

**Test:** `ReservedTablesTest`, which ran out of heap before. With the bound set to zero, so that every join is split down to single steps, `VersionedBarsTest` passed too.

**Cost:** Such a key is loaded and joined again up to twice for each step that corrects it.
