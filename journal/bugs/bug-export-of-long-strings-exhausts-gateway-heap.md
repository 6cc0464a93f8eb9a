# An export of long strings exhausted a gateway's heap

- **Found by:** the imports tester, a model.
- **Symptom:** An export of 300,000 texts of 4 KB ended the gateway.
- **Cause:** Batches were bounded by their rows, and each open segment kept its whole dictionary decoded.
- **Fix:** Scans and text writers also bound their batches by the bytes of their strings, and decode only the used part of a large dictionary.
- **Test:** `DatasetReaderTest.boundsEachBatchByTheLengthOfItsStrings`.
- **Cost:** A scan counts the bytes of its strings first.
