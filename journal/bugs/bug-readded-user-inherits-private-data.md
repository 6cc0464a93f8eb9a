# A new user inherited a removed user's data

- **Found by:** the known tester, a model.
- **Symptom:** A reader who was added under the name of a removed user read that user's private datasets.
- **Cause:** Owners and grants are names, and a removal deletes only the account.
- **Fix:** `user add` refuses a name that still has runs, plug-ins, datasets or grants. This also covers users that an earlier release removed.
- **Test:** `IndirectAccessIT.newUserInheritsNothingFromARemovedOne`.
- **Cost:** The name of a removed user who had runs or plug-ins cannot be used again.
