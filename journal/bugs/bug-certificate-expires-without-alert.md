# Certificates expired without an alert

- **Found by:** the journal or the manual.
- **Symptom:** Nothing showed that the nodes would refuse each other after 818 days.
- **Cause:** No metric had the expiry.
- **Fix:** Each node reports `certificate_remaining_seconds` for the certificate that it loaded. A status warning and `FencelineCertificateExpiring` begin 90 days earlier.
- **Test:** `LauncherIT.keepsDataAndPortsAcrossRestartWithTlsAndAnotherWorker`, `StatusCollectorTest` and `alerts_test.yml`.
- **Cost:** None.
