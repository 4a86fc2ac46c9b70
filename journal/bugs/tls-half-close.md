# tls-half-close: HTTP requests before a TLS half-close get no response

- **Found by:** A model tester, as a lead; repeated with the test below.
- **Symptom:** A client that sent `close_notify` after pipelined requests got none of their 8 pages.
- **Cause:** Netty's BoringSSL engine closes its output when it reads that alert (`ReferenceCountedOpenSslEngine.closeAll`), even in TLS 1.3.
- **Fix:** The HTTP port uses the JDK's engine, and treats the alert as the end of input. TLS 1.2 has no half-close.
- **Test:** `HttpApiTest.answersEveryRequestOfATlsClientThatHalfCloses`. Seen to fail without the fix.
- **Rerun:** There is no script.
- **Cost:** A new HTTPS connection with one `/health` request takes 1.9 ms of the HTTP thread's CPU instead of 1.2 ms (the last 1,500 of 4,500 connections, on a shared machine). Throughput was not measured.
