# One user's wide datasets made all runs fail

- **Found by:** the consensus tester, a model.
- **Symptom:** A run over an unrelated dataset was refused, because a message had 141 MB.
- **Cause:** Submissions and the compactor listed every dataset with its schema in one reply.
- **Fix:** Seals are listed without schemas, a flow fetches only those of its inputs, and the listing of datasets is paged.
- **Test:** `DatasetListTest`.
- **Cost:** One more read for each input of a live flow, and for the first use of each sealed input.
