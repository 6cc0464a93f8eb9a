# The audit log hid dataset close from the dataset's owner

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** The owner saw the `open` of a dataset, but not another user's `close`.
- **Cause:** The list of actions on datasets lacked `close` and the `kafka` commands.
- **Fix:** It has them.
- **Test:** `IndirectAccessIT.ownerSeesWhoClosedTheDataset`.
- **Cost:** None.
