# The warm-ups skipped the code of a real failover

- **Found by:** a model's review of the design, by reading.
- **Symptom:** None was measured alone. A node's first term as head answers its backlog up to 40 ms later than its second.
- **Cause:** The node's warm-up had no catalog, so it ran at cluster version 3, without echoes and shared leases. The controller's reported only closed connections, which skip the tolerance.
- **Fix:** The scripted controller sends a catalog of the latest version, and every second synthetic node freezes.
- **Test:** `NodeWarmUpTest` and `CoreWarmUpTest` run both, but would pass without the fix. [The design](../learned-tolerance.md) has the measurements.
