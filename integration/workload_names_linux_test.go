package integration

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// catalogTimeout keeps a replaced protocol from stalling a client for the whole upgrade.
const catalogTimeout = "10s"

// nameHistory has the publications of a name, which one client at a time makes.
type nameHistory struct {
	// cids has one element for each attempt. A failed one may still take effect.
	cids []string
	// acknowledgedCount is the length that cids had at the last success.
	acknowledgedCount int
}

// listNames returns the names that have an acknowledged edition.
func (w *workload) listNames() (names []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for name, history := range w.names {
		if history.acknowledgedCount > 0 {
			names = append(names, name)
		}
	}
	return names
}

func (w *workload) publishEdition(client *machine, name string) {
	data, cid := w.generateContent(1000)
	w.mutex.Lock()
	if w.names == nil {
		w.names = make(map[string]*nameHistory)
	}
	if w.names[name] == nil {
		w.names[name] = new(nameHistory)
	}
	history := w.names[name]
	history.cids = append(history.cids, cid)
	w.mutex.Unlock()
	w.runOperation(client, operation{Kind: publishOperation, CID: cid}, data, func(output []byte) string {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		history.acknowledgedCount = len(history.cids)
		w.files = append(w.files, acknowledgedFile{cid: cid, hash: sha256.Sum256(data)})
		w.listedCIDs = append(w.listedCIDs, cid)
		return verifyPutOutput(output, cid)
	}, "put", "-", "--json", "--name", name)
}

// resolveName requires the last edition that was acknowledged before the command, or a later attempt.
func (w *workload) resolveName(client *machine, name string) {
	w.mutex.Lock()
	history := w.names[name]
	firstValidIndex := history.acknowledgedCount - 1
	w.mutex.Unlock()
	w.runOperation(client, operation{Kind: resolveOperation}, nil, func(output []byte) string {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if index := slices.Index(history.cids, strings.TrimSpace(string(output))); index < firstValidIndex {
			return fmt.Sprintf("%s resolves to attempt %d, expected at least %d", name, index, firstValidIndex)
		}
		return ""
	}, "resolve", "default/"+name, "--timeout", catalogTimeout)
}

// listCatalog requires every entry that was acknowledged before the command.
func (w *workload) listCatalog(client *machine) {
	w.mutex.Lock()
	unlistedCIDs := slices.Clone(w.listedCIDs)
	w.mutex.Unlock()
	w.runOperation(client, operation{Kind: listOperation}, nil, func(output []byte) string {
		var listing struct {
			Entries          []struct{ CID string }
			UnavailableCount int `json:"unavailable_count"`
		}
		err := json.Unmarshal(output, &listing)
		for _, entry := range listing.Entries {
			unlistedCIDs = slices.DeleteFunc(unlistedCIDs, func(cid string) bool { return cid == entry.CID })
		}
		if err != nil || len(unlistedCIDs) > listing.UnavailableCount {
			return fmt.Sprintf("the listing lacks %q, and reports %d unavailable entries (error %v)", unlistedCIDs, listing.UnavailableCount, err)
		}
		return ""
	}, "catalog", "--json", "--timeout", catalogTimeout)
}
