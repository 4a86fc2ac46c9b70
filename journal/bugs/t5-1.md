# t5-1: a half-closing HTTP client got a truncated response

- **Found by:** A model tester, on real processes.
- **Symptom:** A response larger than the socket buffer ended early, and later pipelined requests were dropped.
- **Cause:** Netty 4.2.21 removes a socket without any interest from epoll, and modifies it for the next partial write, which fails.
- **Fix:** After the end of input, `HttpConnection` registers its channel again before each response. NIO would lose `TCP_NOTSENT_LOWAT`.
- **Test:** `HttpApiTest.sendsLargeResponsesToAClientThatHalfCloses`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None known.
