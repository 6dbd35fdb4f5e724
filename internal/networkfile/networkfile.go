// Package networkfile fetches a network file from a URL. A local copy stands in for the server while that is
// down, and keeps it from substituting another network.
package networkfile

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// gatewayPath completes a URL that has no path.
	gatewayPath = "/network.toml"
	// firstFetchTimeout applies without a copy, and refreshTimeout with one.
	firstFetchTimeout = 30 * time.Second
	refreshTimeout    = 3 * time.Second
	maxRedirectCount  = 10
)

// ErrOtherNetwork reports a URL that no longer serves the network of its copy.
var ErrOtherNetwork = errors.New("the URL now serves another network")

// Options configures Fetch.
type Options struct {
	// CopyDirectory, if set, keeps one network file for each URL.
	CopyDirectory string
	// OnWarning, if set, receives why the copy was used, or why it was not saved.
	OnWarning func(error)
}

// IsURL distinguishes an HTTP or HTTPS URL from a path.
func IsURL(text string) bool {
	text = strings.ToLower(strings.TrimSpace(text))
	return strings.HasPrefix(text, "http://") || strings.HasPrefix(text, "https://")
}

// Fetch returns the network that rawURL serves, or else that of the copy.
func Fetch(ctx context.Context, rawURL string, options Options) (*identity.Network, error) {
	location, err := url.Parse(strings.TrimSpace(rawURL))
	if err != nil || !IsURL(rawURL) || location.Hostname() == "" {
		return nil, errors.New("the network URL is malformed, expected one such as https://archive.example/network.toml")
	}
	if location.Path == "" || location.Path == "/" {
		location.Path = gatewayPath
	}
	if options.OnWarning == nil {
		options.OnWarning = func(error) {}
	}
	if options.CopyDirectory == "" {
		return downloadNetwork(ctx, location, firstFetchTimeout)
	}
	copyPath := getCopyPath(options.CopyDirectory, *location)
	saved, err := identity.LoadNetwork(copyPath)
	timeout := refreshTimeout
	if err != nil {
		// Ignoring a copy that exists would accept any network.
		if _, statErr := os.Stat(copyPath); statErr == nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w (delete this copy to fetch %s again)", err, location.Redacted())
		}
		timeout = firstFetchTimeout
	}
	network, err := downloadNetwork(ctx, location, timeout)
	switch {
	case err != nil && (saved == nil || ctx.Err() != nil):
		return nil, err
	case err != nil:
		options.OnWarning(fmt.Errorf("using the copy %s: %w", copyPath, err))
		return saved, nil
	case saved != nil:
		if err := mergeCopy(network, saved); err != nil {
			return nil, fmt.Errorf("%s: %w. To stay in the first, name the network file %s; to change, delete that", location.Redacted(), err, copyPath)
		}
		if bytes.Equal(network.Format(), saved.Format()) {
			return network, nil
		}
	}
	if err := cmp.Or(disk.MkdirAll(disk.OS, options.CopyDirectory), network.Save(copyPath)); err != nil {
		options.OnWarning(fmt.Errorf("cannot keep a copy of %s, so the next start needs that server: %w", location.Redacted(), err))
	}
	return network, nil
}

// getCopyPath ignores the parts of location that do not select the file.
func getCopyPath(directory string, location url.URL) string {
	location.User = nil
	location.Fragment = ""
	location.Host = strings.ToLower(location.Host)
	digest := sha256.Sum256([]byte(location.String()))
	return filepath.Join(directory, fmt.Sprintf("network-%x.toml", digest[:8]))
}

// mergeCopy lets a server change the bootstrap peers and add revocations, but not widen who may upload.
func mergeCopy(served, saved *identity.Network) error {
	switch {
	case served.ID != saved.ID:
		return fmt.Errorf("%w, with the ID %x instead of %x", ErrOtherNetwork, served.ID[:], saved.ID[:])
	case served.RootKey != saved.RootKey:
		return fmt.Errorf("%w, with the root key %s instead of %s", ErrOtherNetwork, served.RootKey, saved.RootKey)
	case served.Open && !saved.Open:
		return fmt.Errorf("%w, which is open to any uploader", ErrOtherNetwork)
	}
	if getRevocationSerial(saved) > getRevocationSerial(served) {
		served.Revocations = saved.Revocations
	}
	if len(served.Bootstrap) == 0 {
		served.Bootstrap = saved.Bootstrap
	}
	return nil
}

func getRevocationSerial(network *identity.Network) uint64 {
	revocations, _ := network.ParseRevocations(network.Revocations) // ParseNetwork has verified the list, if there is one.
	return revocations.Serial
}

func checkRedirect(request *http.Request, previous []*http.Request) error {
	switch {
	case len(previous) >= maxRedirectCount:
		return fmt.Errorf("more than %d redirects", maxRedirectCount)
	case previous[0].URL.Scheme == "https" && request.URL.Scheme != "https":
		return errors.New("the server redirects from HTTPS to HTTP")
	}
	return nil
}

func downloadNetwork(ctx context.Context, location *url.URL, timeout time.Duration) (*identity.Network, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no complete response within %v", timeout))
	defer cancel()
	text, err := downloadText(ctx, location)
	if requestErr, isRequestErr := errors.AsType[*url.Error](err); isRequestErr {
		err = requestErr.Err // It would repeat the URL.
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the network file %s: %w", location.Redacted(), err)
	}
	network, err := identity.ParseNetwork(text)
	if err != nil && strings.HasPrefix(http.DetectContentType(text), "text/html") {
		err = fmt.Errorf("it is a web page, and a gateway serves its network file at %s", gatewayPath)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a network file: %w", location.Redacted(), err)
	}
	return network, nil
}

func downloadText(ctx context.Context, location *url.URL) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := (&http.Client{CheckRedirect: checkRedirect}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, identity.MaxFileSize+1))
	if len(text) > identity.MaxFileSize {
		return nil, fmt.Errorf("larger than %d bytes", identity.MaxFileSize)
	}
	return text, err
}
