# Requests without a credential excluded health checks

Found by a model tester.

- **Cause:** a connection that declared a body for `/health` was busy, and no limit counted it.
- **Fix:** outside `/v1/` a declared body is refused at once, and a connection stays replaceable.
- **Test:** `HttpApiTest.refusesADeclaredBodyOutsideTheApiAtOnce`. The script passes.
- **Cost:** Requests past the limit wait or are refused. Speed was not measured.
