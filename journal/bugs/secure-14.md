# secure-14: A controller expired credentials by its own clock

- **Found by:** a model tester.
- **Symptom:** `/metrics` accepted an expired credential, and refused a valid one.
- **Cause:** Only nodes recorded the cluster time.
- **Fix:** The leader records the time of its poll replies, and its Raft requests take it to the followers.
- **Test:** `SecuredControllerTest.expiresCredentialsByTheClusterTimeOnEveryController`.
- **Rerun:** Its script showed the bug before the fix, and passed in one run after it.
- **Cost:** Until it knows the cluster time, a controller answers an expired credential with 503, as a node does.
