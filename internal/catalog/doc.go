// Package catalog records uploads and resolves names. An entry is a statement that its publisher signs, and
// that the voters of its name's shard store. It is also saved as a chunk, from which a shard is rebuilt after the
// loss of its voters. docs/catalog.md has the model, and docs/formats.md the encodings.
//
// # Protocol
//
// A publication reads the name while its content is uploaded, reserves the next number, and writes the entry while its
// chunk is saved. That write's second round reads the highest number. If that is higher, it reads the fence,
// which is a reservation of a derived name, and is done unless the fence covers its number. An update reserves,
// raises the fence to the highest number that it skips, reads its base, and writes an entry that names that base, with
// the same checks. A writer whose number is fenced follows the bases from the latest edition, and applies its changes
// again only if they skip its entry. The reader verifies every signature.
//
// # Rebuild
//
// One voter asks all directly reachable nodes for their replicas and provider records with an entry's size
// (ENTRY_CHUNKS), fetches those chunks, and appends a completion. A chunk that no node delivers gets one placeholder
// for listings, and one for each known name that it can be of. The voters keep trying to fetch it, also across
// restarts and changes of voters, and then append a retraction. A recovered entry never replaces an edition that was
// published in the meantime. Its name still needs a new publication if the entry conflicts with another, or is one
// that the import would have rejected. A chunk of format 1 whose spelling selects another shard than the folded name,
// as in NFD, stays unavailable until it is taken down.
//
// # Upgrade from a5fea08
//
// Of 20 voters, 5 upgraded ones stop that release's listings and not-found, 10 its publications, 11 its resolutions,
// and 16 its uploads. It ignores the cutoffs of this release, and upgraded voters reject its network repair. Imported
// entries have no time of publication.
package catalog
