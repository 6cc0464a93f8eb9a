# A report was refused for weekend records that give no return

- **Found by:** a tester (a model), as a regression against 0.6.0.
- **Symptom:** A flow had a `filter` that removed nothing, no `calendar`, and `input p keys [...]`. Another key traded on weekends, and the report was refused. A second input with weekend records did the same.
- **Cause:** The client asked for any record of any dataset of the flow.
- **Fix:** A run's flow now lists each output's datasets and each dataset's keys. The client asks only for those of `returns`, since no other record can hold a hidden loss.
- **Test:** `test_report_ignores_weekend_records_that_give_no_return`.
- **Cost:** The gateway compiles the flow for that request. All datasets of an input flow still count.
