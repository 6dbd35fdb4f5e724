# Which nodes hold a chunk

## The problem

A fifth of the nodes are rented: always on, with five times the disk and up to twenty times the uplink.
If the five closest nodes hold a chunk, a third of all chunks (0.8⁵) have no rented holder, and small
disks fill first. If writers choose freely, a reader needs a round trip to learn the holders.

## Options

| Option | First request reaches a holder | Uses large disks and fast uplinks |
|---|---|---|
| The five closest | Yes | No |
| Any five, found through provider records | No | Yes |
| A weighted rendezvous hash over the 20 closest, with two always-on nodes first | Yes, if the reader's table agrees with the writer's | Yes |

The third was chosen, by that reasoning. Writer and reader compute the same order, so the order is a
prediction and the provider records remain the truth. The weight is clamped to 32, which bounds what a
false claim can attract, and repeated subnets go last.

## What it does not solve

On `peak`, the whole tail of one seed was a popular chunk whose two rented holders ran version 1 and so
could not push copies. Placement cannot know popularity in advance; hot-keys.md has the remedy.

## Not measured

The control `PlaceOnClosest` selects the first option. It has not been compared on `peak`.
