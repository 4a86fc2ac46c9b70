# Seed 52005986: a reader behind a gateway ended with a timeout (the check was wrong)

- **Found by:** one of 6,000 new seeds at 5c79e055.
- **Symptom:** A new reader ended with `timed out after 10000 ms waiting for [gateway0:7000]`. No entry was lost or wrong.
- **Cause:** The only gateway restarted 29 times in those 10 s, and welcomed none of the reader's connections. The lookup of the topic therefore
  reached the request timeout, which `docs/java-client.md` promises for the start of a subscription. The check allowed no such error.
- **Options:** A start without a timeout would make `chainlog tail` wait for ever at a wrong address. Allowing `UNAVAILABLE` in `handleError` would
  also accept it from a running subscription.
- **Fix:** The simulator's reader repeats the lookup by itself, and then subscribes. Every error of the subscription is still a violation, and it must still read
  everything. With only that change, the seed passes at 5c79e055.
