package clienttest

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// buildWave returns a WAV file with 16-bit samples at 48 kHz, all of whose bytes are sample.
func buildWave(seconds int, sample string) string {
	const byteRate = 96_000
	size := uint32(seconds * byteRate)
	header := must(binary.Append(nil, binary.LittleEndian, []uint32{
		0x46464952, 36 + size, 0x45564157, 0x20746d66, 16, 0x0001_0001, 48_000, byteRate, 0x0010_0002, 0x61746164, size,
	}))
	return string(header) + strings.Repeat(sample, int(size))
}

func TestBrowserSeeksInAFileThatChangedBetweenEditions(t *testing.T) {
	url, b := serveEditions(t, buildWave(1, "a"), buildWave(1000, "b")), startBrowser(t)
	// A listing's policy forbids media, so the page is the file itself.
	b.run(chromedp.Navigate(url + "a?filename=a.wav"))
	b.waitUntil(`document.querySelector("video").duration == 1000`)
	b.run(chromedp.Evaluate[chromedp.Void](`document.querySelector("video").currentTime = 900`))
	b.waitUntil(`(player => player.currentTime >= 900 && !player.seeking && player.readyState > 2 && !player.error)(document.querySelector("video"))`)
}
