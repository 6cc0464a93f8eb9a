# The remedy for "needs a key-bound argument" got the same error

- **Found by:** a tester, a model.
- **Symptom:** `if(is_null(close), null, 1) * x`, which the message suggested, was refused.
- **Cause:** That expression is never key-bound, and no test compiled it.
- **Fix:** The message suggests `if(close == close, x, null)`.
- **Test:** `UnsafeExpressionTest.remedyForAnUnboundArgumentCompiles`.
- **Cost:** None.
