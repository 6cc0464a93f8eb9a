# `append_frame` of a frame with a large categorical column allocates until the process dies

- **Found by:** a model tester
- **Trigger:** plain use. A Polars `Categorical` or pandas `category` column whose categories total over 32 MiB: here 300,000 headlines, a 46 MiB CSV file. A small slice of such a pandas frame keeps all its categories, and its one-row batches exceed 32 MiB too (57 MB measured for 2 rows).
- **Symptom:** no row is sent, and the process passes 3 GiB in seconds, where the script kills it. It would build a batch of about 40 MB for each row.
- **Cause:** Each slice of a dictionary array was encoded with the whole dictionary, so halving never shrank a batch.
- **Fix:** The producer decodes the dictionaries of each slice.
- **Test:** `test_frames.py`, `test_slice_of_pandas_category_encodes_only_its_rows` and the categorical cases of Polars.
- **Cost:** Categorical columns are sent as plain values, which takes more bytes.
