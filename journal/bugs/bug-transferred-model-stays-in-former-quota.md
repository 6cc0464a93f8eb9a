# A transferred large model stays in its former owner's quota

- **Found by:** the operator tester, a model.
- **Symptom:** After `dataset update MODEL --owner`, the trees of a model of over 25,000 nodes still count for the former owner, and not for the new one.
- **Cause:** An attachment stores the name of a user, but not the models that use it.
- **Test:** `known-bugs/transferred-model-stays-in-former-quota`.

Open. No fix was built. The catalog cannot find a model's attachments, so a fix needs a new stored field or command, and a rule for trees that several owners' models share. An admin can raise the former owner's quota.
