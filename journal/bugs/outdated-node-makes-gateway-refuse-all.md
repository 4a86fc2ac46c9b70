# One node with outdated keys made a gateway refuse every valid credential (guards-6 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** The gateway answered the final `UNAUTHENTICATED`, while the same credential worked at the nodes.
- **Cause:** It took the `UNKNOWN_KEY` of its one verifier as final.
- **Fix:** It asks two other nodes. One that agrees makes the refusal final, and otherwise one that accepts the token becomes the verifier. Changing the verifier at each such refusal would let any foreign token cause the verification of all others.
- **Test:** `KeyInquiryTest` for the decision. Only the script covers the connections.
- **Cost:** A foreign token is refused up to 50 ms and two handshakes later, and with a retryable code while no second node answers.
