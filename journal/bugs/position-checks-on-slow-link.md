# t32-2: concurrent reads on a slow link time out behind each other

- **Found by:** A model tester, on real processes.
- **Symptom:** One client started readers of 16 logs with entries of 100 kB at 600 kbit/s. Seven checkpoint loads and seven subscriptions with `beforeEnd` failed with `UNAVAILABLE` after 10 s. Before [read-behind-subscription](read-behind-subscription.md) none failed, but nothing was delivered in 60 s. In 150 s at 1,200 kbit/s, eight concurrent readers got 79 errors instead of 3, and 15,000 entries instead of 20,000.
- **Cause:** A position check downloads a whole batch, and the checks share the link. One whose own response has not started ends at the request timeout, as the manual promises.
- **Options:** Counting the other responses as progress would break that promise again.
- **Fix:** A `Read` of one entry and zero bytes returns only the entry's fingerprint, so a check downloads nothing. A node of 1.1.0 refuses it, and the client then reads the entry.
  The simulator compares each fingerprint with the committed entry. Concurrent large reads still share the link, and each has its request timeout.
- **Test:** `SlowDownloadTest.startsSubscriptionsWhosePositionChecksShareSlowLink`, an expected failure before.
