# secure-15: The ready metrics stayed 1 with an expired certificate

- **Found by:** a model tester.
- **Symptom:** `/ready` was 503 and the metric 1.
- **Cause:** The probes computed the metric without the reason of the security context.
- **Fix:** `MonitoringEndpoints` computes both from one reason.
- **Test:** `SecuredControllerTest.reportsAnExpiredCertificateInTheReadyMetric`.
- **Rerun:** Its script showed the bug before the fix, and passed in one run after it.
- **Cost:** None known.
