# With two workers, live streams are never spread again

Open. No fix has been tried.

- **Found by:** a tester, a model.
- **Symptom:** Of 180 small streams on two workers, the one that was killed and restarted had none 70 s later. Each later failure of the other then moves all streams at once. With three workers they spread.
- **Cause:** `StreamBalancer.isLighter` compares loads that count a standby like a stream. Each of two workers has the lease or the standby of every stream, so their loads are equal. It should compare the loads of their leases.
- **Test:** `known-bugs/two-workers-never-spread-streams`.
