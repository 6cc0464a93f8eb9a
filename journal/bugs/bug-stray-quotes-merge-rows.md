# Two stray quotes in a TSV file merged the rows between them

- **Found by:** the imports tester, a model, as a lead.
- **Symptom:** Three rows were stored as one.
- **Cause:** The quotes form a valid value that spans lines.
- **Fix:** Such a value is refused if it has exactly the delimiters of whole rows. Comma-separated text is exempt, because its quotes are standard and exported prose can have any number of commas.
- **Test:** `LayoutImportTest.refusesQuotesThatEncloseWholeRowsOfATabSeparatedFile`.
- **Cost:** A real value of that shape needs another format.
