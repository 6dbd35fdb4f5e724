# The reproduction scripts of earlier faults, run again

A tester (a model) that wrote none of the code ran 153 scripts against real processes of 41740094, each in namespaces of its own. Earlier testers wrote them for f5e6ecf and a5fea08.
The machine was overloaded several times over, so no time here is a measurement. Each script ran once and without its control, which proves little for an intermittent fault.

| Result | Scripts | Faults |
|---|---|---|
| Pass | 125 | All 14 for faults of a5fea08: F402, F500, F505 to F507, F512, F513, F515, F521 to F525 and F534. 111 for faults of f5e6ecf |
| Pass after an adaptation to a deliberate change | 18 | The next table |
| Shows its fault | 1 | F65: absent keys time out after 4 drains while a voter is offline, a [stated limit](voter-limits.md) |
| No verdict | 9 | F17, F25 and K34, whose setups already failed at a5fea08. F18, F43 and F52, which upgrade from or roll back to the first release. F39, whose setup founds the network twice. Both of F45, which would have to fill 300 MiB of takedowns |

The pass of K33 shows nothing, since the control method that it calls is gone. F513's script limits the holders with `--upload-rate`; slow links remain a known issue.

| Change since the script was written | Adaptation | Faults |
|---|---|---|
| A hand-written network file has no founder | `network add-peer`. Five of the 125 ran with this too | F1, F84 |
| The scripts' mock peer no longer compiles, and entries have format 2 | Built from a5fea08 | F34 to F36, and random invalid requests and replies |
| A flag may be given only once | One `--log-level` | F51, F91 |
| Small chunks have more than 5 replicas, and a file that marks this | Stop the further holders; skip that file | F5, F79 |
| `network repair` needs `--yes` while voters are silent | Added | F24, F26 |
| The first release is outdated, and there is no rollback | a5fea08 instead, without rollbacks | F77, and a load of operators' procedures |
| A minority cannot record an entry | Only acknowledged entries have to be listed | K15 |
| A name needs 11 of 20 voters, where 10 sufficed | 9 stopped instead of 10 | 72 functional checks |
| Takedowns can take 300 MiB | The limit from which the script derives their size | F44, F82 |

After the split of `repair.Service`, 51 scripts on storage, commands, drains, takedowns and revocations passed again at fd9562b3.

## Where features meet

| Test | Result |
|---|---|
| All 7 original nodes drain, 3 of them at once, during `put --onto`, `sync`, search and a gateway's reads of an old edition | Right bytes in each of 6 editions read afterwards. Quota, takedown and revocation stay in force |
| A drain over TCP, and onto nodes that use TCP; during a save in Chromium; of the node that commands and a gateway use, also killed midway | Pass |
| All holders of an old edition's parity drain, before or after a chunk is lost | The chunk is rebuilt without an operator |
| Nodes of this release and of a5fea08 drain at the start, middle and end of an upgrade | Pass |
| Drains among 9 full nodes with unequal quotas | Nothing is lost and no quota is exceeded. **F860** |
| 12 concurrent `put --onto` of one name; 16 paused `put --name` beside an update (F810) | No acknowledged file is missing |
| 44 pages of the gateway in Chromium at a phone's width, with markup in every name and metadata value | It stays text, no page overflows, and no link that was followed fails. **[F861](bugs/F861-reversed-extension.md)** |
| The OCI image as node and gateway, in a read-only `chroot` as user 65532, joining by URL. No container runtime was tried | Pass |
| 87 variants of a network file, a configuration, a key file and a denylist; malformed metadata and network URLs | Each is read correctly, or refused with its cause |
| The fixes of F741, F792 to F795 and F826 | Pass, except for **F862** |

**F860.** A refused upload leaves chunks with 2 or 3 replicas. A drain needs 5 receipts for them too, so one new node with room for all saved chunks does not let it finish.
Setting them aside as in [F75](bugs/F75-unsaved-chunk-blocks-drain.md) was rejected by analysis. Without a revocation, such a chunk looks like that of an upload in progress, which would then count the drained node's receipt among its 5.
