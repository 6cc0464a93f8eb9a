# A rolling upgrade halted the nodes of release 0.6.0

- **Found by:** a tester, a model. No release had it.
- **Symptom:** Old coordinators halted on new log entries, and old workers could not decode heartbeats' replies.
- **Cause:** The rule for neighbouring releases leaves new components absent until the level is raised. But the compact encoding always wrote a primitive component, even if it was 0 or false.
- **Fix:** It omits those too. Every release already reads an absent primitive as 0 or false, and nothing hashes the encoded bytes.
- **Test:** `CompactCodecTest.omitsAppendedComponentsThatHaveTheirDefaults`, and the tester's script with a real 0.6.0.
- **Cost:** None measured. Messages and stored records get slightly smaller.
