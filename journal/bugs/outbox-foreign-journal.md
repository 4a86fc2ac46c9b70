# A restored outbox got the journal of the file that it replaced

- **Id:** tester-clients-4
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A backup with 500 events was emptied by a leftover WAL, without an error. A hot rollback journal does the same.
- **Cause:** SQLite finds its journals by name alone.
- **Fix:** Each open sets `user_version` at random and each transaction increments it, so page 1 is the first record of a hot journal and identifies its file. A WAL is foreign if the file is not in WAL mode. Between two files of 1.2.0 there is no identity: there the WAL is foreign if it makes an intact file corrupt or shorter, lowers its last request id, or begins at a creation and lacks the second page of the file. That can miss a backup of 1.2.0 that is no larger than the other file and has lower ids. The union of both states was rejected: it would resend old events at each ordinary upgrade, which fail if they are trimmed. The outbox also takes an `flock`, because a copy of the open file ended the lock of SQLite.
- **Test:** `EventStoreTest.test_applies_no_*`, `test_rolls_back_its_own_hot_journal`, `test_keeps_its_lock_when_its_process_copies_the_file`.
- **Cost:** One more page in each transaction, and no more syncs. Not measured.
