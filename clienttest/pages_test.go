package clienttest

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// F530.
func TestBoxLeadsToASiteWithScriptsOnPagesThatFitAPhone(t *testing.T) {
	const fitsViewport = "document.documentElement.scrollWidth == 320"
	served, b := serveTree(t, map[string]string{"index.htm": siteContents["script.html"], strings.Repeat("long", 50): ""}), startBrowser(t)
	b.run(chromedp.EmulateViewport(320, 640, chromedp.EmulateMobile))
	for _, url := range []string{served.getPathURL() + "?list", served.getPathURL() + "absent", served.server.URL + "/?q=" + served.cid, served.server.URL} {
		b.run(chromedp.Navigate(url))
		b.waitUntil(fitsViewport)
	}
	b.run(chromedp.SetValue(chromedp.CSS("input"), served.cid), chromedp.Submit(chromedp.CSS("input")))
	b.waitForText("Browse the files")
	b.waitUntil(fitsViewport)
	b.run(chromedp.Evaluate[chromedp.Void](clickLink))
	b.waitForText("scripted")
}
