# `@ExpectedFailure` could hide a broken promise

A mark matched any `AssertionError` whose message contained its text. With P6 broken on purpose, the mark `logId=` of t10-2 reported the violation as a skipped test.

Matching the exception's type alone would leave the system tests, whose history checks are ordinary assertions. So both ends changed:
`PromiseViolationError` is no `AssertionError`, and a mark names the description of one assertion, which must start the message and have no cause or suppressed error.
