# A gateway disconnected a reader of many logs for ever (scale-1 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A reader of 256 logs with batches of 500 kB was closed 94 times in 45 s, and made almost no progress.
- **Cause:** Each subscription gets a whole batch for any credit, and the gateway queued them all, above the 48 MiB at which it closes a client.
- **Fix:** `DeviceDownlink` discards entries beyond 2 MiB of backlog and reads them again, and gives subscriptions their credit in turns. The proposed start with credit 0 bounds nothing once subscriptions tail, and fixes the read-ahead of the member at one batch. A page beyond that backlog gets `OVERLOADED`.
- **Test:** `DeviceDownlinkTest`.
- **Cost:** A burst makes the members send up to one credit of each subscription twice.
