# A specification of release 0.6.0 trusts the header of its next file

Open.

- **Found by:** a developer, a model, while fixing a related bug.
- **Symptom:** Under a stored `--column-names` with `--header-rows`, a file whose columns have swapped places is stored with swapped values. After the upgrade, that file's header becomes the expected one.
- **Why it is open:** Release 0.6.0 stored neither the header that it replaced nor the file, so there is nothing to compare with. Asking once for a confirmation would stop the daily job of every such source at the upgrade. Comparing the header with the new names would refuse sources that rename on purpose, as from `Close, Adj Close` to `raw, close`, and miss all other names.
- **Test:** `known-bugs/upgraded-specification-trusts-next-header/repro.py`.
