// Package gateway serves a network's files over HTTP. It sends only verified bytes.
// docs/gateway.md describes its behavior.
//
// It reads ahead of each client by what that client would take in a few fetch latencies: 64 KiB for an audio stream,
// and up to three times the bandwidth-delay product for a fast download. Consecutive ranges of a file, and the files
// of a tree in order, count as one stream. If the memory does not suffice, slow clients get it by their rates, and
// fast ones take turns of up to 1 MiB. A program that serves the handler should set TCP_NOTSENT_LOWAT on its
// connections, or a large send buffer hides a slow client's progress.
//
// Text gets charset=utf-8 only if it is UTF-8 and declares no other encoding. For wget and HTTP/1.0, a tar stream
// needs a length, and so starts only after all of the tree's manifests are read. rclone's HEAD gets 202 instead of a
// temporary error, so that rclone tries a GET. Media players and rclone are redirected to URLs that cannot mix
// editions, such as one with ?etag=. A listing times out if the target of one of its symbolic links is unavailable.
// After a start, the disk cache is read only once the network has answered a fetch, since the takedowns are unknown
// until then.
package gateway
