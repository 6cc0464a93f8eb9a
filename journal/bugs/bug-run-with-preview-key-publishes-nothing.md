# A run with a preview's key published nothing

- **Found by:** the access tester, a model.
- **Symptom:** The request returned the preview, with the state `succeeded`.
- **Cause:** The comparison of a repeat omitted `preview`.
- **Fix:** The request is refused with `ALREADY_EXISTS`, as for any other changed option.
- **Test:** `RepeatedRequestIT.refusesARunWithTheKeyOfAPreview`.
- **Cost:** None.
