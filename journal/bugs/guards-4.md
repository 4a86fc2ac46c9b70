# guards-4: unread Kafka responses exhaust direct memory

- **Found by:** A model tester, on real processes.
- **Symptom:** The node ran out of direct memory, and its HTTP appends did not recover.
- **Cause:** Only Produce and Fetch were charged.
- **Fix:** Every encoded response is charged until it is written.
- **Test:** `KafkaProtocolIT.boundsTheMemoryOfUnreadResponses`. Seen to fail without the fix. Its responses must exceed the kernel's send buffer of 4 MiB, or no write waits.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** While the memory is full, responses above 8 KiB wait, and a connection that reads nothing for 5 s is closed.
