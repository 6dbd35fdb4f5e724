# F822, F823: A wrong proxy setting is not named

- **Found by** running each command without UDP, behind a proxy with a wrong password.
- **Symptom.** Only reads by CID and `put` named the proxy's answer. Names, listings, `search` and `takedown` blamed the voters (F822). A malformed `HTTPS_PROXY`, such as one with an unescaped `%`, was ignored (F823).
- **Cause.** Only fetches and saves went through the client's diagnosis. `net/http` discards the error of a proxy's URL.
- **Fix.** The catalog's timeouts and the refresh of takedowns go through it too, and the dialer parses the URL first.
- **Tests.** `TestCatalogAndTakedownTimeoutsNameTheMissingConnection`, `TestMalformedProxyIsReportedWithoutItsPassword`.
