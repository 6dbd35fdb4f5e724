# F30: the site host of a name failed for some publishers

- **Found by** an independent tester (a model), on connectors.
- **Symptom.** The publisher `Lumen` got the front page, and `archive.org` got 404.
- **Cause.** The host was cut at the first `.lumen.`, and the label at its last dot.
- **Fix.** The host is cut at the `.lumen.` that the gateway's domain follows. The gateway resolves every division of the label into a name and a publisher, and serves the only one that exists. If several do, it answers 400: any rule of precedence would let one publisher take over the origin of another.
- **Cost.** A label with several dots needs a resolution for each, and gets 504 while one is in doubt. A publisher can make the host of another ambiguous if its own name is a suffix or an extension of the other's.
- **Tests.** `TestSiteHostEndsAtTheLastInfixOfAGatewayDomain`, `TestSiteHostServesTheOnlyNameThatItCanMean`.
