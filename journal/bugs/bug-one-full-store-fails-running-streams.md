# One full store of three failed on-seal runs and streams

- **Found by:** the history tester, a model.
- **Symptom:** Writes succeeded, but runs were refused with "the stores have room for 0 B", and running readers failed.
- **Cause:** The admission of a run required room for three copies, although a write needs two. It also applied to the upstream that the cluster starts for a running stream.
- **Fix:** Output is also admitted if two failure domains each have room for it. An upstream stream needs no admission.
- **Test:** `FullStoreIT`.
- **Cost:** A run can be admitted although part of its output will have only two copies until space is added.
