# The queue counted shared columns as free

- **Found by:** a tester (a model), trying the documented limits.
- **Symptom:** `queued_work_millis` stayed near 0 while a sweep of 500 runs kept all workers busy. `max_queue_seconds` and the estimated starts had the same error.
- **Cause:** Two omissions. `QueueForecast` counted only the tasks' own time, and not the joint columns and buckets that they wait for. And a run's estimate assumed that every shared column is cached, although a sweep shares columns that no worker has yet: three runs were estimated at 0.9 s, and one of them alone at 17 s.
- **Fix:** The forecast includes those columns. A run is charged each shared column's cost divided by the recent flows that have it, so a sweep pays for a new column once, and a library's column costs almost nothing.
- **Test:** `QueueForecastTest.queuedWorkIncludesTheColumnsThatTasksWaitFor` and `AdmissionIT.estimatedWorkOfASweepIncludesWhatItsRunsShare`.
- **Cost:** A run whose shared column is cached, but has had few readers, is overestimated, and can get a lower class. A gateway does not know what workers have cached.
