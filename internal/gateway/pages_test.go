package gateway

import (
	"context"
	"html"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// entryCatalog has the names of one publisher.
type entryCatalog struct {
	editionCatalog
	entries []catalog.Entry
}

// addEdition takes the result of putFile or putTree.
func (c *entryCatalog) addEdition(name, urlPath string, metadata map[string]string) {
	editions, _ := c.ListEditions(context.Background(), "", name)
	entry := catalog.Entry{Publisher: "Lucia", Name: name, Edition: uint64(len(editions) + 1)}
	entry.CID, _ = manifest.ParseCID(path.Base(urlPath))
	entry.Metadata, _ = catalog.NewMetadata(metadata)
	c.entries = append(c.entries, entry)
}

func (c *entryCatalog) Resolve(_ context.Context, publisher, name string) (found catalog.Entry, err error) {
	err = download.ErrNotFound
	for _, entry := range c.entries {
		if entry.Publisher == publisher && (entry.Name == name || entry.FormatEditionName() == name) {
			found, err = entry, nil
		}
	}
	return found, err
}

func (c *entryCatalog) ListEditions(_ context.Context, _, name string) (editions []catalog.Entry, _ error) {
	for _, entry := range c.entries {
		if entry.Name == name {
			editions = append(editions, entry)
		}
	}
	return editions, nil
}

// visitor follows links as a browser does.
type visitor struct {
	t        *testing.T
	handler  http.Handler
	location *url.URL
	header   http.Header
	body     string
}

func newVisitor(t *testing.T, store *filestest.Store, config Config) *visitor {
	config.Resolver = files.NewResolver(store, 0)
	return &visitor{t: t, handler: New(config), location: &url.URL{Scheme: "http", Host: "localhost", Path: "/"}}
}

func (v *visitor) open(reference string) *visitor {
	for reference != "" {
		var err error
		if v.location, err = v.location.Parse(reference); err != nil {
			v.t.Fatal(err)
		}
		response := sendRequest(v.handler, http.MethodGet, v.location.String(), "Accept", "text/html")
		v.header, v.body, reference = response.Header(), response.Body.String(), response.Header().Get("Location")
	}
	return v
}

func (v *visitor) submitBox(text string) *visitor {
	return v.open("/?open=1&q=" + url.QueryEscape(text))
}

func (v *visitor) click(label string) *visitor {
	v.t.Helper()
	match := regexp.MustCompile(`(?:href|formaction)="([^"]*)">(?:<\w+>)?` + regexp.QuoteMeta(label)).FindStringSubmatch(v.body)
	if match == nil {
		v.t.Fatalf("%s has no link %q: %s", v.location, label, v.body)
	}
	return v.open(html.UnescapeString(match[1]))
}

func (v *visitor) requireText(expected string) *visitor {
	v.t.Helper()
	if !strings.Contains(v.body, expected) {
		v.t.Errorf("%s lacks %q: %s", v.location, expected, v.body)
	}
	return v
}

// F530, F533.
func TestNamedSiteOpensInItsOwnOriginAndHasAListing(t *testing.T) {
	store, names := new(filestest.Store), new(entryCatalog)
	names.addEdition("my site", putTree(t, store, map[string]string{"index.htm": "<p>home", "other.txt": ""}), nil)
	v := newVisitor(t, store, Config{Catalog: names})
	for _, openSite := range []func(){
		func() { v.submitBox("Lucia/my site").click("Open as a website") },
		func() { v.open("http://localhost/?cid=Lucia/my+site&site=") },
	} {
		if openSite(); v.body != "<p>home" || v.header.Get("Content-Security-Policy") != sitePolicy {
			t.Errorf("%s has %q under the policy %q, expected the index page with scripts", v.location, v.body, v.header.Get("Content-Security-Policy"))
		}
	}
	v.open("http://localhost/item/Lucia/my%20site").click("Browse the files").requireText("<h1><bdi>Lucia/my site<").requireText("other.txt")
	if v.click("Details").click("Download as tar"); !strings.Contains(v.header.Get("Content-Disposition"), "my site.tar") {
		t.Errorf("the archive has the header %v", v.header)
	}
}

// F531.
func TestBoxOpensLinksAndSearchesForAnythingElse(t *testing.T) {
	store, names := new(filestest.Store), new(entryCatalog)
	tree := putTree(t, store, map[string]string{"a b?#%.txt": "content"})
	names.addEdition("letters", tree, nil)
	v := newVisitor(t, store, Config{Catalog: names, Title: "Lucia's <archive>"})
	for _, text := range []string{"Lucia/letters/a b?#%.txt", path.Base(tree) + "/a b?#%.txt", "http://localhost/lumen/Lucia/letters/a%20b%3F%23%25.txt"} {
		if v.submitBox(text); v.body != "content" {
			t.Errorf("%q leads to %s, which has %.80q", text, v.location, v.body)
		}
	}
	v.submitBox("https://example.org/item/Lucia/letters").requireText("a b?#%.txt")
	v.submitBox("AC/DC").requireText("Nothing has all of these words")
	v.submitBox("http://localhost/lumen/Lucia/absent").requireText("does not have this content").click("Go to the catalog").requireText("<h1>Lucia&#39;s &lt;archive&gt;</h1>")
}

// F532.
func TestNamedFileDownloadsUnderItsName(t *testing.T) {
	store, names := new(filestest.Store), new(entryCatalog)
	v := newVisitor(t, store, Config{Catalog: names})
	for name, expected := range map[string]string{"Emma.epub": "Emma.epub", "emma": "emma.zip", "v1.2": "v1.2.zip"} {
		names.addEdition(name, putFile(t, store, []byte("PK\x03\x04")), nil)
		for _, actual := range []string{
			v.open("/item/Lucia/" + name).click("Download").header.Get("Content-Disposition"), v.open("/lumen/Lucia/" + name + "@1?download").header.Get("Content-Disposition"),
		} {
			if actual != "attachment; filename="+expected {
				t.Errorf("%s: %q, expected the file name %s", name, actual, expected)
			}
		}
	}
}

// F533.
func TestWorkPageLeadsToEachEditionThatIsNotDenied(t *testing.T) {
	store, names := new(filestest.Store), new(entryCatalog)
	for _, text := range []string{"first", "denied", "third"} {
		names.addEdition("letters", putTree(t, store, map[string]string{"may.txt": text, "secret.txt": "secret"}), map[string]string{"title": "<b>" + text, "license": "CC0-1.0"})
	}
	isDenied := func(reference catalog.Reference) bool {
		return reference.CID == names.entries[1].CID || reference.Path == "secret.txt"
	}
	v := newVisitor(t, store, Config{Catalog: names, IsDenied: isDenied})
	v.open("/item/Lucia/letters").requireText("&lt;b&gt;third").requireText("CC0-1.0")
	if strings.Contains(v.body, "Edition 2") || strings.Contains(v.body, "secret") {
		t.Errorf("the page has denied content: %s", v.body)
	}
	v.click("Edition 1").requireText("earlier edition").click("may.txt").requireText("first")
	v.open("/item/Lucia/letters@1").click(names.entries[0].CID.String()).click("may.txt").requireText("first")
	v.open("/item/Lucia/letters@2").requireText("taken down")
}

// F861: with U+202E, a browser displays this name as invoiceexe.txt.
func TestFileNameCannotReverseItsExtension(t *testing.T) {
	store, names := new(filestest.Store), new(entryCatalog)
	names.addEdition("letters", putTree(t, store, map[string]string{"invoice\u202etxt.exe": "content"}), nil)
	v := newVisitor(t, store, Config{Catalog: names})
	for _, page := range []string{"/lumen/Lucia/letters/", "/item/Lucia/letters"} {
		if v.open(page).click("invoicetxt.exe"); v.body != "content" {
			t.Errorf("the link on %s leads to %.80q, expected the file", page, v.body)
		}
	}
}
