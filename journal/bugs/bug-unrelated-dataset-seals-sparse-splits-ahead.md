# An unrelated dataset sealed sparse splits ahead

- **Found by:** a tester, a model.
- **Symptom:** A timely split was refused as behind the frontier, and its day showed -50%.
- **Cause:** A sparse dataset got the greatest frontier of the seal, here that of news.
- **Fix:** From feature level 0.7 on, it gets the least frontier of the datasets that are not sparse and have rows. The catalog cannot know which of them a flow reads with it.
- **Test:** `RunDefaultsIT.sealsASparseDatasetNoFurtherThanAnyOtherDataset`.
- **Cost:** A dataset that has stopped growing holds back the sparse datasets that are sealed with it. Runs that this cuts short are refused, with the advice to seal their inputs alone.
