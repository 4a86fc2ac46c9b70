# `log compare` through gateways called differing replicas identical (upgrade-10 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** It exited with 0 for a planted difference.
- **Cause:** It took the two gateways of the route for members, and they read from any follower.
- **Fix:** It refuses a route through gateways.
- **Test:** `GatewayCommandIT`.
- **Cost:** None.
