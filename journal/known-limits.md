# Recorded limits that break no promise

These entries of the second release's list of faults were compared with the documents' promises. Unless a run is named, the verdict comes from reading.

| ID | Limit | Why it needs no fix |
|---|---|---|
| K2, K3, K4 | A chunk that loses all 5 signers is lost in a small file, with both parity lists, or until `check --repair` | The promise covers 4 signers, and parity states these cases. A lost list is now reported (F11) |
| K14 | Two publishers can share an edition | Only with a publisher of the second release, since F165 |
| K24 | A download received nothing for 3 s | Slow, with no timeout. Not examined |
| K25 | A starved host, or 5 times the load, leaves downloads open | Slow, with no timeout. Not rerun |
| K26 | A saturated host drains 2 chunks a minute | That rate is documented. F97 fixed the slow catch-up. Not rerun |
| K28 | 3 absent keys in a million time out | A stated rate, and a timeout |
| K29 | A recruit cannot merge while 4 voters are down | Only timeouts, for the reason proved in F57 |
| K30 | The first release's `put` is refused among upgraded nodes | The refusal prevents K9. Its drain was F77 |
| K31, K59 | A full network refuses a pipe late, and a pipe can fill it | A pipe's size is unknown. 100 full emulated nodes refused a chunk in 2 s |
| K32, K65 | 5 s without acknowledgements reset a session | That cannot be told from an outage, and the fetch dials again |
| K36 | Many identities near a key can hide it | Identities are free; resistance would be a new feature |
| K37, K38 | A dishonest node can discard a chunk, or overstate itself | Durability assumes honest peers, `check` demands a proof, and the false values are bounded |
| K41 | Forged reports and records slow lookups | They cost time. A replayed record works once, and a false reachability verdict needs two peers |
| K42 | One peer can displace the state that detects hot chunks | It would delay copies, not reads. Not reproduced |
| K43 | Many identities can fill the share of unauthorized records | Limits are per identity, and spilled records stay findable |
| K44 | A trickling holder keeps a fetch open | The timeout is time without progress, and parity's budget is bounded |
| K46 | One directory can use up the space for takedowns | A stated limit, which only a certified moderator can reach |
| K47 | A site can reveal its reader by navigation | A stated exception |
| K48 | `put` scans only a file's start, and `get` keeps links verbatim | The stated scope |
| K49 | No key rotation, expiry or encryption at rest | Missing features that no document promises |
| K53 | A packet that is dropped before the process gets no answer | No program can answer it |
| K54 | Three types are sent before the peer's list arrives | Every build decodes them |
| K55 | A hot key delays its neighbors | Slow, with no timeout |
| K56, K57, K58 | Writes and names stop without their quorums | Stated conditions, and a refusal or a timeout |
| K60 | An explicit `provider_limit`, concurrent transfers, an unsynced new output and macOS ACLs | Each promise states its exception |
| K61 | Catalog writes prefer always-on nodes | It changes only which 5 nodes sign |
| K64 | A test of round trips asserts a median | It measures speed |
| K67 | The voters' random tests have no first runs | A gap in testing. Scripted faults cover first runs |
| K73 | `report` can leave reads out of its figures | It says so, and violations are not affected |
| K75 | Not run on Windows or macOS | The README says so |
| K76 | A paused node's process once disappeared | Crashes are tolerated. A tester saw paused nodes die of the SIGHUP that an orphaned process group gets |

K77, K78, K79, K80, K81, K82 and K83 are fixes of the second release that had run only in tests or simulation. They have not been rerun on real processes at their scale.

K63 was the sweep of the send ratio, which now passes (K50). K70 and K71 are in [K69](bugs/K69-checker-excuses.md).
