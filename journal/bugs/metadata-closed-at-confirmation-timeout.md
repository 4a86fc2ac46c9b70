# A node that was cut off sometimes closed the connection instead of redirecting kafkajs

- **Found by:** An intermittent failure of `KafkaProtocolIT.redirectsKafkaJsFromANodeThatIsCutOff`. Its log was lost, so this cause is the one that could be reproduced.
- **Cause:** Without the controllers, Metadata waits up to 1 s for the node's logs. A check closes connections whose request has waited for over 1 s. It won whenever it ran between that timeout and the response, which a busy machine makes likely.
- **Fix:** Such a request is exempt from the check. Its own timeouts bound it.
- **Test:** `KafkaProtocolIT.redirectsKafkaJsAfterALateConfirmation`, which got a closed connection without the fix.
- **Cost:** None known.
