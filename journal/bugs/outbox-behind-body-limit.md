# A Python outbox with a backlog stopped behind a default nginx

- **Id:** new
- **Found by:** A model tester of the clients, on 1.2.0.
- **Symptom:** 1,533 of 10,000 events arrived. The proxy refused the next batch with 413 for ever.
- **Cause:** A batch exceeded 1 MiB by its newlines, and only a timeout made batches smaller.
- **Fix:** The size includes the newlines, and any failed request restarts from the smallest batch.
- **Test:** `test_sends_a_backlog_through_a_proxy_that_limits_bodies`.
- **Rerun:** `outbox_stops_behind_nginx.py` holds.
- **Cost:** After a failure, the batch size needs eight requests to return to 1 MiB. A single event above a proxy's limit is still retried, with a warning, until that limit is raised.
