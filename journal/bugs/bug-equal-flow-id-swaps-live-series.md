# A stream published the values of another aggregate

**Found by:** the live tester, a model.

**How it showed:** A stream that was restarted with its `filter` line moved published the filter's aggregate as its output.

**Cause:** A request named a series by flow id and aggregate index, but plans with one id can order their aggregates differently.

**Fix:** `SeriesRequest` has the aggregate's content id.

**Test:** `SeriesRegistryTest`.

**Cost:** The protocol between workers changes.
