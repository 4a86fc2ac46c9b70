# A Python client kept a replaced authority

- **Id:** new
- **Found by:** A model tester of the clients, on 1.2.0.
- **Symptom:** After the documented replacement of the authority, a running outbox never sent again.
- **Cause:** `Cluster` read `ca_file` once.
- **Fix:** It is read for each connection, as security.md says of clients.
- **Test:** `test_reads_the_authorities_for_each_connection`.
- **Rerun:** `python_client_keeps_replaced_authority.py` holds.
- **Cost:** One file read for each connection.
