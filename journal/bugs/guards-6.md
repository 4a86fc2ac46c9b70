# guards-6

- Found by: a model tester.
- Symptom: With the ahead-of-time cache, about 1 start in 20 failed with `WrongMethodTypeException` between two equal types.
- Cause: JDK 25 can intern one `MethodType` twice, and `invokeExact` compares types by identity. Why it does so was not traced.
- Fix: All native calls use `invoke`. A cache without linked call sites was tried first, and 1 of 33 starts still failed.
- Test: LinuxCallsTest removes an interned type, and gets the same exception with `invokeExact`. MethodHandleUseTest covers all classes.
- Script: 0 of 319 starts failed, in three runs.
- Cost: None measured. Libraries that call `invokeExact` are still exposed.
