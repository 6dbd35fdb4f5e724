//go:build unix

package main

import (
	"strings"
	"testing"
)

func TestPutOntoArguments(t *testing.T) {
	t.Parallel()
	d := startDevnet(t)
	d.writeFile("letters/a,b.txt", "first")
	d.writeFile("new.txt", "second")
	d.put("letters", "--name", "letters")
	for _, arguments := range [][]string{
		{}, {"new.txt", "--onto", ""}, {"--onto", "default/letters"}, {"new.txt", "--remove", "a"}, {"new.txt", "--onto", "letters"},
		{"new.txt", "--onto", "default/letters", "--name", "other"}, {"-", "--onto", "default/letters"},
	} {
		d.runExpecting(2, append([]string{"put"}, arguments...)...)
	}
	d.runExpecting(3, "put", "--onto", "default/letters", "--remove", "absent")
	preview := d.run("put", "new.txt", "--onto", "default/letters/1921", "--remove", "/a,b.txt", "--dry-run")
	cid := d.put("new.txt", "--onto", "default/letters/1921", "--remove", "/a,b.txt")
	if !strings.Contains(preview, cid) || !strings.Contains(preview, "added: 2, replaced: 0, removed: 1") {
		t.Errorf("the preview of %s is %q", cid, preview)
	}
	if text := d.run("cat", "default/letters@1/a,b.txt") + d.run("cat", "default/letters/1921/new.txt"); text != "firstsecond" {
		t.Errorf("the editions have %q", text)
	}
	for _, expectsDrop := range []bool{true, false} {
		if output := d.run("put", "letters", "--name", "letters", "--json"); strings.Contains(output, "dropped_edition") != expectsDrop {
			t.Errorf("expected a dropped edition: %v; got %s", expectsDrop, output)
		}
	}
}
