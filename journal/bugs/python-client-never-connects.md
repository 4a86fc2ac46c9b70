# The Python client's race for a connection could fail for ever
- **Id:** tclients-1, tclients-2
- **Found by:** A model tester, as regressions against 1.2.0.
- **Symptom:** Nothing was sent or read in 40 s if a name's first address or the first name server dropped packets, or if one server was frozen and the other needed 250 ms longer to connect.
- **Cause:** One deadline of 5 s covered the lookup and all addresses of a name. And the URL that had just failed joined the next race after 250 ms, which its kernel won.
- **Fix:** The deadline only ends the start of further attempts, and each attempt starts at another address of its name. A URL that fails after its connection joins the race after 1.25 s, and after a second failure not at all, until a request succeeds. It is still tried first in its turn.
- **Test:** Three tests in `test_connection.py`, seen to fail without the fix.
- **A tester's lead:** A reader ended that delay only at an entry, so on an idle log it lasted. A keepalive now ends it too (`test_reader_takes_a_keepalive_for_a_success`, seen to fail).
