# One server's certificate or keys ended a Python reader

- **Id:** tester-clients-8, and its lead on UNAUTHENTICATED
- **Found by:** A model tester of 1.2.0.
- **Symptom:** With one expired certificate among three nodes, a third of the readers raised.
- **Cause:** `follow_log` took the first rejection for final.
- **Fix:** It raises once every URL has failed in turn, and most with a rejection. Requiring all would hide a wrong credential while one node is down.
- **Test:** `test_reader_passes_a_server_that_rejects_it` and `test_reader_passes_a_server_whose_certificate_it_rejects`.
- **Cost:** A wrong credential fails after one request to each URL.
