# Half-closing HTTP clients got no response, and setting errors omitted their source

Found by a model tester.

- **Cause:** the end of input closed the socket, and three settings were checked outside their parsers.
- **Fix:** the connection closes after its last response, and the parsers check. The manual lists the URL limit.
- **Test:** `HttpApiTest.answersEveryRequestOfAClientThatHalfCloses`, `NodeSettingsTest`.
- **Cost:** None known. Speed was not measured.
