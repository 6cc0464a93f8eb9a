# A training set silently omits the labels that an input flow's filter removed

- **Found by:** a tester, a model.
- **Symptom:** `features@1` has `filter ret > -0.01`, and a reader passes `ret` on as the label. The result is: 31% of the labels vanish, and the rest have a mean of +0.28% a day on a random walk, without a warning.
- **Cause:** Only the run's own text and includes were searched for a filter.
- **Fix:** `fetch_row_filters` follows the input flows. A flow that reads only filtered flows is refused like a filtered one. With other inputs too, the client cannot tell where the label comes from, and warns of missing labels.
- **Test:** `test_refuses_labels_that_the_filter_of_an_input_flow_selects`.
