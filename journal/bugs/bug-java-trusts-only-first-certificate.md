# The Java client trusted only the first certificate of `ca_certificate`

- **Found by:** a tester, a model, as a lead.
- **Symptom:** By reading, a gateway whose authority came second in a bundle was refused.
- **Cause:** The client parsed one certificate.
- **Fix:** It parses all.
- **Test:** `HttpExchangesTest.trustsEveryCertificateOfABundle`.
