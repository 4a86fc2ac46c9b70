# t31-2: an empty node served no HTTP request after an adoption

- **Found by:** A model tester, on real processes.
- **Symptom:** After the loss of all controller disks, an empty node got one request before the adoption. It then answered every read and append with 503 until its restart, while it was ready.
- **Cause:** Its internal client stayed bound to the provisional cluster id of the empty controllers.
- **Fix:** `ClientGateway` replaces a client whose cluster id is not the node's. The Kafka port and the checkpoint compactor use the same class.
- **Test:** `ClusterIdChangeIT`, seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None known.
