# Records without authorization, and unsigned reports of silence

## The problem

A review noted two things that any peer can say without proof. Catch-up and audits copy provider records
that carry no publisher authorization, and table sync passes on unsigned reports that a node is silent.
The question was whether either breaks a promise or grows a node's state without bound.

## Findings

| Claim | State | Promises | Other effects |
|---|---|---|---|
| Records of made-up keys | The table's limit; 1,024 spill flags; 8,192 tracked holders | None: nothing is displaced, and refusing a write is allowed | One identity can fill any table |
| Made-up holders of a real key | 32 records | See the first fault | Five that answer probes stop the chunk's repair |
| Silence | Only marks existing entries | None: quorums come from the owners' own answers, and a restarted search asks silent nodes too | Slower lookups |

Two faults were fixed.

- A reader resolved holders without a route in list order, five at a time (one when short of CPU). If a
  search takes longer than its 1 s backoff, the first ten take turns forever. This was found by reading:
  the test with 27 false holders passed before the fix too, because in a small network an owner that is
  the survivor's relay supplies the route. The least recently tried holder now goes first.
- `Authorizer.Verify` returned `ErrRevoked` before it checked any signature, and a node accepts that error
  for a key of which it has a record. Once one publisher was revoked, anyone could upload by naming its
  public key and planting a record. The signatures are now checked first.

## What stays open

The holder of a revoked *private* key can still plant a record and then store the chunk; a trial on 30
nodes confirmed it.

| Option | Why not |
|---|---|
| Store the authorization with the records | It stops strangers' made-up keys, but neither false holders (authorizations are public) nor a revoked key, whose signature is valid. It changes the table's format and version 1's messages |
| Require several holders, or one that answers | Identities are free |
| Accept only keys that this node recorded before the revocation | Nodes that join later have no such evidence, so the archive's old chunks would stop being repaired |
| Sign reports of silence | The signer can be a new identity |

Closing it needs the root key to sign the set of chunks that stay. docs/threat-model.md states the limits.
