package clienttest

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lumen-archive/lumen/internal/ingest"
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findProgram(t, "chromium")), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(2*time.Minute), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP *localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	allocatorCtx, stopProcess := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, _ := chromedp.NewContext(allocatorCtx)
	t.Cleanup(stopProcess)
	must(0, chromedp.Do(ctx))
	return browser{t: t, ctx: ctx}
}

func (b browser) run(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, time.Minute)
	defer cancel()
	if err := chromedp.Do(ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

// clickAt clicks as a user does, once the page has been painted.
func clickAt(x, y float64) chromedp.Action[chromedp.Void] {
	return func(ctx context.Context, target *chromedp.Target) (chromedp.Void, error) {
		if _, err := chromedp.CaptureScreenshot()(ctx, target); err != nil {
			return chromedp.Void{}, err
		}
		return chromedp.MouseClickXY(x, y)(ctx, target)
	}
}

// waitUntil polls a JavaScript condition, across navigations.
func (b browser) waitUntil(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if isTrue, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("!!("+condition+")")); isTrue {
			return
		}
	}
	page, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("location.href + document.documentElement.outerHTML"))
	b.t.Fatalf("%s is false in %s", condition, page)
}

func (b browser) waitForText(text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

const (
	minimalPDF = "%PDF-1.0\n1 0 obj<</Pages 2 0 R>>endobj 2 0 obj<</Kids[3 0 R]/Count 1>>endobj 3 0 obj<</Parent 2 0 R/MediaBox[0 0 9 9]>>endobj\ntrailer<</Root 1 0 R>>"
	clickLink  = "document.links[0].click()"
)

var siteContents = map[string]string{
	"end.html":     "arrived",
	"refresh.html": `<meta http-equiv="refresh" content="0; url=end.html">`,
	"frames.html":  `<frameset cols="50%,*"><frame src="menu.html"><frame name="main" src="top.html"></frameset>`,
	"menu.html":    `<a href="end.html" target="main">link</a>`,
	"top.html":     `<a href="end.html" target="_top" style="position: fixed; inset: 0">link</a>`,
	"a/root.html":  `<a href="/end.html">link</a>`,
	"a.pdf":        minimalPDF,
	"tab.html":     `<a href="a.pdf" target="_blank" style="position: fixed; inset: 0">link</a>`,
	"embed.html":   `<iframe src="a.pdf"></iframe>`,
	"script.html":  `<body>static<script>document.body.innerText = "scripted"</script>`,
}

// waitForPDFViewer waits for the viewer's own frame, which a blocked PDF lacks.
func (b browser) waitForPDFViewer() {
	b.t.Helper()
	for range 1500 {
		for _, target := range must(chromedp.Targets(b.ctx)) {
			if strings.HasPrefix(target.URL, "chrome-extension://mhjfbmdgcfjbbpaeojofohoefgiehjai") {
				return
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	b.t.Fatal("no PDF viewer has opened")
}

func TestPlainNavigationWorksInBothViews(t *testing.T) {
	served := serveTree(t, siteContents)
	for _, url := range []string{served.getPathURL(), served.getSiteURL()} {
		b := startBrowser(t)
		b.run(chromedp.Navigate(url + "refresh.html"))
		b.waitForText("arrived")
		b.run(chromedp.Navigate(url+"frames.html"), clickAt(700, 100))
		b.waitUntil(`location.pathname.endsWith("end.html")`)
		b.run(chromedp.Navigate(url+"tab.html"), clickAt(100, 100))
		b.waitForPDFViewer()
	}
}

func TestPathURLRunsNoScriptAndHasNoOrigin(t *testing.T) {
	served, b := serveTree(t, siteContents), startBrowser(t)
	b.run(chromedp.Navigate(served.getPathURL() + "script.html"))
	b.waitUntil(`document.body.innerText == "static" && origin == "null"`)
}

func TestSiteBehavesAsFromItsOwnServer(t *testing.T) {
	url, b := serveTree(t, siteContents).getSiteURL(), startBrowser(t)
	b.run(chromedp.Navigate(url + "script.html"))
	b.waitForText("scripted")
	b.run(chromedp.Navigate(url+"a/root.html"), chromedp.Evaluate[chromedp.Void](clickLink))
	b.waitForText("arrived")
	b.run(chromedp.Navigate(url+"frames.html"), chromedp.Evaluate[chromedp.Void]("frames[0]."+clickLink))
	b.waitUntil(`frames[1].document.body.innerText == "arrived"`)
	b.run(chromedp.Navigate(url + "embed.html"))
	b.waitForPDFViewer()
}

func TestSiteReachesNeitherOtherStorageNorOtherServers(t *testing.T) {
	var requestCount atomic.Int32
	admin := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer admin.Close()
	served := serveTree(t, map[string]string{"index.html": strings.ReplaceAll(`<body><img src="URL"><iframe src="URL"></iframe>
<iframe name="sink"></iframe><form action="URL" target="sink"></form>
<script>
localStorage.secret = document.cookie = "secret=1"
document.forms[0].submit()
fetch("URL", {mode: "no-cors"}).catch(() => document.body.append("refused"))
</script>`, "URL", admin.URL)})
	b := startBrowser(t)
	b.run(chromedp.Navigate(served.getSiteURL()))
	b.waitForText("refused")
	const page = `<html><body><script>document.write("[" + localStorage.length + document.cookie + "]")</script>`
	served.cid = must(ingest.PutReader(t.Context(), served.store, strings.NewReader(page), ingest.PutOptions{})).CID.String()
	b.run(chromedp.Navigate(served.getSiteURL()))
	b.waitForText("[0]")
	if count := requestCount.Load(); count != 0 {
		t.Errorf("the other server received %d requests", count)
	}
}

func TestPagesKeepTheirEncodings(t *testing.T) {
	served := serveTree(t, map[string]string{
		"é.html": "<meta charset=latin1>\xe9", "ж.html": "<meta charset=windows-1251>\xe6", "日.html": "<meta charset=Shift_JIS>\x93\xfa",
		"ü.html": "ü", "ö.txt": strings.Repeat("a ", 20000) + "ö",
		"ß.xml": "<?xml version='1.0' encoding='ISO-8859-1'?><html xmlns='http://www.w3.org/1999/xhtml'><body>\xdf</body></html>",
	})
	b := startBrowser(t)
	for _, name := range []string{"é.html", "ж.html", "日.html", "ü.html", "ö.txt", "ß.xml"} {
		b.run(chromedp.Navigate(served.getPathURL() + name))
		b.waitForText(strings.TrimSuffix(name, path.Ext(name)))
	}
}

func TestErrorPageLeadsToAListing(t *testing.T) {
	served, b := serveTree(t, map[string]string{"a b/c/index.html": "page", "a b/d": "123"}), startBrowser(t)
	b.run(chromedp.Navigate(served.getSiteURL() + "absent/file"))
	b.waitForText("no file or directory at this path")
	b.run(chromedp.SetValue(chromedp.CSS("input"), served.getPathURL()+"a%20b/"), chromedp.Submit(chromedp.CSS("input")))
	b.waitForText("1 directory, and 1 file of 3 B")
	b.waitUntil(`!document.body.innerText.includes("incomplete")`)
	b.run(chromedp.Navigate(served.getPathURL()+"a%20b/?list"), chromedp.Evaluate[chromedp.Void](`document.querySelector("td a").click()`))
	b.waitForText("Index of /a b/c/")
	b.run(chromedp.Evaluate[chromedp.Void](clickLink))
	b.waitUntil(`document.title == "Index of /"`)
}

func TestTruncatedListingSaysSo(t *testing.T) {
	response := must(http.Get(serveTree(t, map[string]string{"first": "", "last": ""}).getPathURL())) //nolint:bodyclose // The linter does not follow must.
	defer response.Body.Close()
	start, _, _ := bytes.Cut(must(io.ReadAll(response.Body)), []byte(`<a href="last"`))
	b := startBrowser(t)
	b.run(chromedp.Navigate("data:text/html;base64," + base64.StdEncoding.EncodeToString(start)))
	b.waitForText("This listing is incomplete")
}
