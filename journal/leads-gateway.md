# Leads on models and gateways that were no bugs

- **The pseudo-Huber objective:** summing the leaves in float32 gave exactly the predictions of six XGBoost releases. Fenceline sums in float64, and squared error with 200 trees differs too.
- **A feature of -Infinity:** imports and operators make it null, so `predict` never gets one. The scorer agreed with LightGBM on infinities and 1e300, and with XGBoost's `inplace_predict`.
- **A retry of a weekly stream after its calendar was extended within its last week:** it ran, and published the added session. If the extension moved its first window, the retry was [refused with its remedy](bugs/bug-closure-shifts-retried-run.md).
- **An analyst's slower submissions:** they take 11 ms more than on 0.4.0, and an admin's 2 ms. The run quotas' reservation is written before a submission and removed after it. A later removal would count a finished run against the next submission.
