# IAM roles were ignored, and another identity was used

- **Found by:** a model tester (assumptions-6 of 1.2.0, with a mock of S3 and STS).
- **Symptom:** With a web identity, requests were signed by the next source's key. A `role_arn` profile failed.
- **Cause:** The SDK loads those providers from modules that the build lacked.
- **Fix:** The modules `sts`, `sso` and `ssooidc`. Only the first was tried, against the mock.
- **Test:** `RoleCredentialsTest`.
- **Cost:** 1.2 MB of jars. A process that has a role configured now uses it, and needs its permissions.
