# Splitting `files` and the root package

**Problem.** `files` had 10,000 lines and four jobs, and its `Resolver` had 72 methods in 22 files. The root
package had 60 files, and half of its source implemented checks, takedowns and denylists. Neither split changes behavior.

| Package | Job | From |
|---|---|---|
| `backend` | A node in this process, or behind its control socket | root |
| `moderation` | Takedowns and denylists | root |
| `audit` | Checks, restoration, added and replaced parity | root, `files` |
| `ingest` | Uploading files and trees | `files` |
| `output` | Downloading, resuming and committing | `files` |
| `source` | Scanning, patterns and secrets | `files` |
| `localfs` | What `source` and `output` share | `files` |

The boundaries came from a type-checked list of the references between the candidate packages.

## Choices

- **Reconstruction stays in `files`.** Moving the audit's files whole would have exported both decoders, the sparse
  extent and the search cache. `files` offers `RebuildChunk`, `CollectGroups` and `ReadMemberHashes` instead.
  `Extent`, `ListScan` and `ChunkWalker` are exported, because the audit has to see what a reader would.
- **`OutputIndex` stays in `files`,** since a reconstruction reads the download's output. It held the output's spans, which
  made a cycle. Now it holds a function that reads the chunk.
- **`audit` saves parity through `ingest.ParityUpload`,** and not through the uploader's internals.
- **The types of checks and takedowns are aliases in the root.** Copies would keep the fields in `go doc`, but need
  conversions, and a second edit for each new field. The aliases' comments list the fields. `PutOptions` and `GetOptions`,
  which most programs use, remain structs of the root.
- **Tests reach the public API through `backend.NewPublicClient`.** They need a `lumen.Client` on an emulated node.
  An exported constructor would have widened the API, and `type Client backend.Client` would have put an internal
  type into its documentation. `archivetest` wraps the hook.

## `Node` and `repair.Service`

Both had been divided into short files, and had grown nonetheless: any method could use any field, and `monitor`, `tiering` and
`rebalancePass` embedded the whole service. Each mechanism is now a struct that gets what it uses.

| Type | Methods at a5fea08 | Before | After | Of those, exported |
|---|---|---|---|---|
| `node.Node` | 141 | 167 | 95 | 49 |
| `repair.Service` | 96 | 104 | 27 | 18 |

- **`Node` stays large.** Its exported methods are the interfaces of the backend and the testbed, and most others create one service.
- **Services that refer to each other are bound late,** by closures: the downloader is created before the server, and the provider table before repair.
- **`copier` and `handoffSender` still have over ten dependencies each.** A copy reads, surveys, uploads, announces and marks, and their tests still need a network.
  `localReader`, `trafficMeter`, `rewriterAdmission` and `assessor` have tests without one.
- **The split showed one unread field,** `isFirstRun`. Only earlier releases read its marker file.
