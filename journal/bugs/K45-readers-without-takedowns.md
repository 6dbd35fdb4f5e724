# K45: some readers get taken-down content

- **Found by** the developers (models), and listed as a known issue.
- **Outside the promises.** The first release and modified clients ignore takedowns, and a node serves denylisted content for seconds after its start. Each promise states that exception.
- **Open.** In a mixed network, a current reader that meets only first-release peers for 2 s reads without takedowns, until its next poll reaches an upgraded one.
- **No complete fix exists.** A reader whose upgraded peers are silent receives the same packets as one in a network of the first release, where it has to read.
- **Failed attempt.** Reads waited for the end of the search instead of 2 s. That was not kept: the search does not wait for overdue peers either, and no test could show a gain. The emulator's nodes of protocol version 1 still run the takedown service, so the case needs real first-release processes.
- **Remedy.** Upgrade the bootstrap peers first. Every new reader then learns of takedowns from its first handshake.
- **Tests.** `TestReaderAmongFirstReleasePeersGetsNoEmptyBlocklist` is expected to fail. It shows the case without a fix: every upgraded peer is silent.
- **Closed** by [the gate](../outdated-peers.md): a reader that has met only outdated peers times out. Test: `TestOutdatedPeersAreNoEvidenceThatNothingIsTakenDown`.
