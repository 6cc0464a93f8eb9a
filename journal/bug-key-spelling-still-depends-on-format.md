# A boolean, float32 or JSON float in a key is spelled differently by format

Open.

- **Found by:** the tester of the cell-type fixes, a model.
- **Symptom:** `A:True` and `A:true`, or `A:10001` and `A:10001.0`, become two instruments.
- **Cause:** Text keeps its spelling, and typed cells have Java's.
- **Tried:** Requiring `--type`, as for Parquet's floats, would stop stored Kafka sources with such keys, and would miss two CSV files that differ. Comparing a new key with the stored keys' normalized spellings would cover every format, and is not built.
