package gateway

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"

	"golang.org/x/net/idna"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// nameCacheControl lets caches keep a response, but makes them revalidate it. Files of different
// editions are then never mixed, which would fail the checksums of a package mirror.
const nameCacheControl = "public, no-cache"

// parseReference returns what the URL of r names. The host of a site starts with CID or NAME.PUBLISHER.
func (g *gateway) parseReference(r *http.Request) (catalog.Reference, error) {
	label, _, isSite := g.splitSiteHost(r.Host)
	if decoded, err := idna.Punycode.ToUnicode(label); err == nil {
		label = decoded // A browser encodes a name that is not ASCII.
	}
	first := cmp.Or(r.PathValue("cid"), label)
	if index := strings.LastIndex(label, "."); isSite && index >= 0 {
		first = label[index+1:] + "/" + label[:index]
	} else if isSite || g.names == nil || strings.Contains(first, "/") {
		root, err := manifest.ParseCID(first)
		return catalog.Reference{CID: root, Path: r.PathValue("path")}, err
	}
	return catalog.ParseReference(first + "/" + r.PathValue("path"))
}

// resolveTarget also prepares w for the content of a name.
func (g *gateway) resolveTarget(w *response, r *http.Request, view view, reference catalog.Reference) (target, error) {
	if reference.Name == "" {
		return target{view: view, root: reference.CID, path: reference.Path}, nil
	}
	if g.names == nil {
		return target{}, manifest.ErrInvalidCID
	}
	entry, err := g.names.resolveName(r.Context(), reference.Publisher, reference.Name)
	w.cacheControl = nameCacheControl
	w.Header().Set("Lumen-Cid", entry.CID.String())
	return target{view: view, root: entry.CID, path: reference.Path}, err
}

// nameResolver runs one resolution of a name at a time. The requests that arrive meanwhile share the
// next one, so none gets an edition that was replaced before it arrived.
type nameResolver struct {
	resolve func(ctx context.Context, publisher, name string) (catalog.Entry, error)
	mutex   sync.Mutex
	// queued has a key for each name that is being resolved. The value is the next resolution, or nil.
	queued map[string]*resolution
}

type resolution struct {
	done  chan struct{}
	entry catalog.Entry
	err   error
}

// maxResolutionCount bounds the resolutions in progress, which outlive canceled requests.
const maxResolutionCount = 1024

func (n *nameResolver) resolveName(ctx context.Context, publisher, name string) (catalog.Entry, error) {
	shared, err := n.joinResolution(context.WithoutCancel(ctx), publisher, name)
	if err != nil {
		return catalog.Entry{}, err
	}
	select {
	case <-shared.done:
		return shared.entry, shared.err
	case <-ctx.Done():
		return catalog.Entry{}, context.Cause(ctx)
	}
}

func (n *nameResolver) joinResolution(ctx context.Context, publisher, name string) (*resolution, error) {
	key := catalog.FoldName(publisher, name)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	next, isRunning := n.queued[key]
	if !isRunning && len(n.queued) == maxResolutionCount {
		return nil, errBusy
	}
	if next == nil {
		n.queued[key] = &resolution{done: make(chan struct{})}
	}
	if !isRunning {
		go func() {
			for current := n.takeResolution(key); current != nil; current = n.takeResolution(key) {
				current.entry, current.err = n.resolve(ctx, publisher, name)
				close(current.done)
			}
		}()
	}
	return n.queued[key], nil
}

func (n *nameResolver) takeResolution(key string) *resolution {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	next := n.queued[key]
	n.queued[key] = nil
	if next == nil {
		delete(n.queued, key)
	}
	return next
}

// redirectToName answers the form if text is PUBLISHER/NAME[/PATH], and otherwise returns linkErr.
func (g *gateway) redirectToName(w *response, text string, linkErr error) error {
	reference, err := catalog.ParseReference(strings.TrimSpace(text))
	if err != nil || g.names == nil {
		return linkErr
	}
	location := url.URL{Path: path.Join(string(pathView), reference.Publisher, reference.Name, path.Clean("/"+reference.Path))}
	w.Header().Set("Location", location.String())
	w.WriteHeader(http.StatusSeeOther)
	return nil
}
