# Explanations of wide records exhausted a gateway's heap

- **Found by:** the access tester, a model, by reading.
- **Symptom:** 12 concurrent explanations of 1,000 versions with 400 columns ended a gateway with 256 MB.
- **Cause:** The listed versions were outside the memory budget.
- **Fix:** An explanation reserves them for each dataset of its chain.
- **Test:** `GatewayHeapIT.survivesConcurrentExplanationsOfWideRecords`.
- **Cost:** Such a request can wait for memory, or get `OVERLOADED`.
