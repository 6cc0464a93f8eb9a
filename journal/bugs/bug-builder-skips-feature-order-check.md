# A built flow scored a model with swapped features

- **Found by:** a tester, a model.
- **Symptom:** `ops.predict(ranker, [volume, close])` was accepted, although its text was refused.
- **Cause:** The builder names each shared expression `_eN`, and the check compared only those names.
- **Fix:** The compiler checks once the whole flow is read, and names an argument after any output with the same value. A `let` that starts with `_` has the name of its expression. The client is unchanged, so earlier clients are checked too.
- **Test:** `UnsafeExpressionTest.namesAFeatureByItsOutputOrByTheExpressionOfAGeneratedLet`, and `test_refuses_features_in_another_order_than_the_model`.
- **Cost:** None.
