# A restarted queue chose ids below its highest, which a rebuilt log refuses

- **Id:** history-6
- **Found by:** A model tester of 1.2.0.
- **Symptom:** Each new event took minutes, and became undeliverable at the next restart.
- **Cause:** Each open took a random block, and each alternate id was random again, after a backoff. A new Python outbox started near 0.
- **Fix:** A block starts above 2^62, the clock and the reservation in `progress`. Alternate ids grow by an eighth without a backoff, and later events continue above them. They remain a function of the stored record: an id from a query would duplicate the event after a restored directory. The ids of earlier releases keep their function after `REQUEST_ID_REUSED`, the only refusal that a later process replays. The Python outbox starts above the clock; with a new file and a clock that is behind, its events can still be undeliverable.
- **Test:** `DiskQueueTest.appendsNewEventsAcrossRestartsToALogThatRefusesLowerIds`, `continuesAboveTheIdsOfADeviceWhoseClockWasAhead` and `test_starts_a_new_file_above_the_request_ids_of_an_earlier_one`.
- **Cost:** One sync at each open. Two copies of one directory without a clock choose among 2^36 starts instead of 2^61; the producer id detects a collision.
