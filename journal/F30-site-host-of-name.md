# The site host of a name fails for some publishers

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** The publisher `Lumen` got the front page, and `archive.org` got 404.
- **Cause:** The host was cut at the first `.lumen.`, and the label at its last dot.
- **Fix:** The host is cut at the `.lumen.` that the gateway's domain follows.
- **Open:** A publisher with a dot has no site host. `a.b.c` could be `c/a.b` or `b.c/a`, so serving both would let one publisher take over the origin of another.
- **Test:** `TestSiteHostEndsAtTheLastInfixOfAGatewayDomain`.
