# Relayed votes

Fixes F274 and F275.

## Problem

A host with one address family counted the voters of the other as down, and got no name, listing or not-found.

## Options

| Option | Why not |
|---|---|
| Prefer dual-stack voters | There may be too few |
| Relay `VOTER_CALL` | The relay could forge a denial, and a voter of a5fea08 would give the caller the relay's rights |
| A session from end to end through the relay | A second transport path, for small calls |
| **A type of its own, signed in both directions** | Chosen |

The call's signature covers the body, the receiver and a nonce, and the reply's covers that signature. A relay can then only drop, delay or repeat, which the protocol already tolerates.

The caller states the size of the reply. With the 1 MB of a page reserved for every call, a relay would carry only 12 of a round's 20.

## What failed

An IPv4-only node among IPv6-only voters still got no seat in 4 minutes: the leader could not see it, and a dual-stack voter led too seldom. Such a voter now fills a vacancy itself.
