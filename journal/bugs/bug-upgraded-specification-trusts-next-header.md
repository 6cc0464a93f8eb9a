# A specification of release 0.6.0 trusts the header of its next file

Open for a header whose names are not those of `--column-names`.

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** Under a stored `--column-names` with `--header-rows`, a file whose columns have swapped places is stored with swapped values. After the upgrade, that file's header becomes the expected one.
- **Fixed part:** A header that has two of the stored names in another order, such as `Close,Open` under `open,close`, is refused. One displaced name is not, because sources rename on purpose, as from `Close, Adj Close` to `raw, close`. `SpecPremisesTest` has both.
- **Why the rest is open:** Release 0.6.0 stored only a hash of the file. A dataset that was loaded from `First,Last` and one that was loaded from `Last,First` with the same rows have the same state otherwise. The next file is right for one and wrong for the other, so every rule either misreads it or refuses a correct delivery. Asking once for a confirmation would stop the daily job of every such source at the upgrade.
- **Remedy:** After `cluster upgrade`, import an earlier file again with `--spec NAME` and its `--header-rows`. That records its header, and adds no row.
- **Test:** `known-bugs/upgraded-specification-trusts-next-header/repro.py`.
