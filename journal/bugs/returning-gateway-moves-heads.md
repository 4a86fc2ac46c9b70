# The gateways of a returning site moved healthy heads

- **Found by:** a run on separate machines. Three heads moved as "not reached by its clients", 1.3 to 2.3 s after a site's links had returned.
- **Cause:** A gateway's links reconnect up to 1.5 s apart: a connect timeout and a backoff. The time without an answer from a head included the outage, so the first follower that answered got a report, and one suffices.
- **Fix:** A gateway reports only to a follower that it has reached for 3 s.
- **Test:** `GatewayLinkScenarioTest.keepsAHeadThatAReturningGatewayReachesLast`.
- **Cost:** A head that is still unreached after an outage moves up to 3 s later.
