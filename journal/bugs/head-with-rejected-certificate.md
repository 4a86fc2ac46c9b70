# A busy head whose certificate new clients reject never hands over (open)
- **Id:** tfixclients-2
- **Found by:** A model tester. Release 1.2.0 has it too.
- **Symptom:** After one node's certificate had expired, or came from an authority that a device lacked, a new client had no acknowledgement in 60 s.
- **Cause:** `EndpointSession.handleClose` reports that as `UNAVAILABLE`, and each append of an older connection cancels such reports.
- **Why it stays:** Not tried. A report of a rejection now needs [the head's confirmation](false-late-reports.md), and no node can verify which authorities a device trusts. For an expiry, the head could hand over by itself.
- **Test:** `RejectedCertificateTest.reportsAHeadWhoseCertificateItRejects` is the expected failure.
