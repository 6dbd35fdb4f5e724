//go:build unix

package main

import (
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
)

func TestSearchGivesTheSameResultsOnEveryRoute(t *testing.T) {
	d := startDevnet(t, "--nodes", "6")
	d.writeFile("books/Melville/Moby_Dick.pdf", "whale")
	d.writeFile("books/Moby Grape.mp3", "band")
	cid := d.put("books", "--name", "books", "--meta", "title=Móby and\nothers")
	expected := d.run("search", "MOBY", "--json", "--no-local-node")
	requireContains(t, expected, `{"publisher":"default","name":"books","edition":1,"path":"Melville/Moby_Dick.pdf","cid":"`+cid+`","metadata":{"title":"Móby and\nothers"}`)
	localNode := "--data-dir=" + d.nodes[0].DataDirectory
	if actual := d.run("search", "moby", "--json", localNode, "--index-dir", "other #1?"); actual != expected {
		t.Errorf("through a node: %s, expected %s", actual, expected)
	}
	url, _ := d.startGateway(localNode, "--title", "Lucia's archive")
	waitUntil(t, "the gateway has the same results", func() bool {
		_, body := fetchURL(t, url+"?q=moby&format=json")
		return body == expected
	})
	_, page := fetchURL(t, url)
	requireContains(t, page, "Lucia&#39;s archive", `href="item/default/books"`)

	next := decodeJSON[lumen.SearchPage](d.run("search", "moby", "--json", "--limit", "2", localNode)).Next
	if text := d.run("search", "moby", "--after", next, localNode); text != "default/books/Melville/Moby_Dick.pdf\t5 B\tMóby and others\n" {
		t.Errorf("the second page is %q", text)
	}
	requireContains(t, d.run("search", "--json", localNode, "--", `-"absent`), `{"results":[]}`)
	d.runExpecting(2, "search", strings.Repeat("a", 513), localNode)
	requireContains(t, d.runExpecting(4, "search", "books", "--json", localNode, "--index-dir", "small", "--index-share", "1"), `"over_limit_count":1`, `"name":"books"`)
}
