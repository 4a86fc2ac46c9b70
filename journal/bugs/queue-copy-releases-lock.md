# A copy of an open disk queue released its lock

- **Id:** tester-clients-9
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A second instance opened the directory, and 5 of 12 confirmed events were never stored.
- **Cause:** A POSIX lock ends when its process closes any descriptor of the file, as a copy does. Java 17 has neither `flock` nor OFD locks.
- **Fix:** The queue records its pid in `progress`, and `open` refuses while `/proc` shows the lock file among the descriptors of that process. A comparison of pid and start time was rejected: it takes a zombie for an owner, and locks the copy too. Another user or PID namespace has only the POSIX lock.
- **Test:** `QueueLockTest`.
- **Cost:** One write at each open.
