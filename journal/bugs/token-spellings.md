# Spellings of one valid token exhausted a gateway's heap

- **Id:** guards-5
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 27,000 requests, each with other characters after the signature, ended a gateway with 256 MiB of heap.
- **Cause:** The JWT library skips invalid characters and unused bits in a signature, and the gateway kept each valid string for 60 s.
- **Fix:** A signature must be canonical Base64url, on every server, and the gateway strips white space before its lookup. The rest of a token is signed, so a client can make a gateway keep only the tokens that were issued to it.
- **Test:** `RemoteCredentialsTest.keepsOneSpellingOfAToken`.
- **Rerun:** `padded_tokens_stop_gateway.py` holds.
- **Cost:** A token with Base64 padding, which no JWT has, is malformed.
