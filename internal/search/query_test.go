package search

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
)

func TestWordsMatchAcrossCaseAccentsScriptsAndPunctuation(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		queriesByPath := map[string][]string{
			"Moby_Dick.pdf":        {"moby", "MOBY DICK", "Moby_Dick.pdf", `"moby" (dick*)`, "dick: ^moby -pdf", "ｍｏｂｙ"},
			"Les Misérables.epub":  {"miserables", "MISÉRABLES", "mise\u0301rables", "mis\u00adérables"},
			"Cafe\u0301 Straße":    {"café", "STRASSE"},
			"Łódź Søren.txt":       {"lodz soren"},
			"ΟΔΥΣΣΕΥΣ":             {"Οδυσσεύς"},
			"Ёлка.txt":             {"елка"},
			"İstanbul ırmak":       {"istanbul IRMAK"},
			"吾輩は猫である.txt":          {"猫", "吾輩", "猫である"},
			"서울에서":                 {"서울"},
			"ภาษาไทย":              {"ไทย"},
			"كِتَاب":               {"كتاب"},
			"गोदान":                {"गोदान"},
			"WarAndPeace1869.mobi": {"war peace 1869", "warandpeace1869"},
			"this OR that NEAR/x":  {"OR", "near x"},
			"whale🐋.png":           {"🐋"},
			"latin1-caf\xe9.doc":   {"latin1"},
		}
		var paths []string
		for filePath := range queriesByPath {
			paths = append(paths, filePath)
		}
		a.publish("p/c", a.saveTree(paths...))
		x := a.openIndex(Config{})
		for filePath, queries := range queriesByPath {
			for _, text := range queries {
				x.requireResults(text, "c/"+filePath)
			}
		}
		for _, text := range []string{"moby peace", "犬", "गदन", `"`, "*", "§", "\x00", "'; DROP TABLE works; --"} {
			x.requireResults(text)
		}
	})
}

func TestWorksRankBeforeFileNamesAndThoseBeforeDirectories(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		root := a.saveTree("whale/notes.txt", "a long essay on the whale.txt", "whale.txt", "ship.txt")
		a.publish("Lucia/books", root, "creator", "Herman Melville")
		a.publish("Lucia/subject", a.saveTree("a"), "subject", "whale")
		a.publish("Lucia/long", a.saveTree("b"), "title", "The whale and the sea")
		a.publish("Lucia/short", a.saveTree("c"), "Title", "Whale")
		a.publish("Lucia/whalers", a.saveTree("d"))
		x := a.openIndex(Config{})
		x.requireResults("whale", "short", "long", "subject", "books/whale.txt", "books/a long essay on the whale.txt", "books/whale/notes.txt", "whalers")
		x.requireResults("melville", "books")
		x.requireResults("melville ship", "books/ship.txt")
		x.requireResults(root.String(), "books")
	})
}

func TestPagesHaveEachResultOnceAndAreEqualInEveryIndex(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		following := a.openIndex(Config{})
		for index := range 9 {
			a.publish(fmt.Sprintf("p/map %d", index), a.saveTree("map.png", "old map.png", "map/legend.txt", "other"))
			must(following.Search(t.Context(), Query{}, following.filter))
		}
		rebuilt := a.openIndex(Config{Directory: t.TempDir()})
		for text, expectedCount := range map[string]int{"map": 36, "": 9} {
			expected := formatResults(must(rebuilt.Search(t.Context(), Query{Text: text}, rebuilt.filter)).Results)
			for _, limit := range []int{1, 4, 9} {
				var actual []string
				for query := (Query{Text: text, Limit: limit}); len(actual) == 0 || query.After != ""; {
					page := must(following.Search(t.Context(), query, following.filter))
					if len(page.Results) == 0 {
						t.Fatalf("%q: the page after %q is empty", text, query.After)
					}
					actual = append(actual, formatResults(page.Results)...)
					query.After = page.Next
				}
				if !slices.Equal(actual, expected) || len(actual) != expectedCount {
					t.Errorf("%q in pages of %d: %q, expected the %d results %q", text, limit, actual, expectedCount, expected)
				}
			}
		}
	})
}

func TestResultsEqualThoseOfAScan(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		random := rand.New(rand.NewPCG(1, 2))
		drawWords := func(count int) (words []string) {
			for range count {
				words = append(words, string(rune('a'+random.IntN(1+random.IntN(8)))))
			}
			return words
		}
		paths := make(map[string]bool)
		for range 400 {
			paths[strings.Join(drawWords(2), "/")+"/"+strings.Join(drawWords(1+random.IntN(4)), " ")+"_"] = true
		}
		a.publish("p/z", a.saveTree(slices.Collect(maps.Keys(paths))...), "creator", "h")
		x := a.openIndex(Config{})
		for range 20 {
			words := drawWords(2 + random.IntN(4))
			hasAll := func(text string) bool {
				return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
			}
			rankPath := func(filePath string) int {
				if !strings.ContainsAny(filePath, strings.Join(words, "")) {
					return -1
				}
				return slices.IndexFunc([]string{path.Base(filePath), filePath, filePath + "h"}, hasAll)
			}
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(paths)), func(filePath string) bool { return rankPath(filePath) < 0 })
			var actual []string
			for query, isFirst := (Query{Text: strings.Join(words, " ")}), true; isFirst || query.After != ""; isFirst = false {
				page := must(x.Search(t.Context(), query, x.filter))
				for _, result := range page.Results {
					actual = append(actual, result.Path)
				}
				query.After = page.Next
			}
			isRanked := slices.IsSortedFunc(actual, func(a, b string) int { return rankPath(a) - rankPath(b) })
			if slices.Sort(actual); !isRanked || !slices.Equal(actual, expected) {
				t.Errorf("%q: %d results, expected %d; in order of tier: %t", words, len(actual), len(expected), isRanked)
			}
		}
	})
}

func TestLongestQueryMatches(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		var text string
		for index := range maxQueryWordCount {
			text += fmt.Sprint(100+index, " ")
		}
		a.publish("p/c", a.saveTree(text), "title", text)
		a.openIndex(Config{}).requireResults(text, "c", "c/"+text)
	})
}

func TestQueriesBeyondTheLimitsAreRefused(t *testing.T) {
	var manyWords string
	for index := range maxQueryWordCount + 1 {
		manyWords += fmt.Sprint(index, " ")
	}
	for _, query := range []Query{
		{Text: strings.Repeat("a", 513)}, {Text: manyWords}, {Text: "\xff"}, {Limit: -1}, {Limit: MaxLimit + 1}, {Text: "a", After: "x"}, {Text: "a", After: "9.0"}, {Text: "a", After: "-1.0"},
	} {
		if _, err := query.parse(); !errors.Is(err, ErrInvalidQuery) {
			t.Errorf("%.80v: %v, expected ErrInvalidQuery", query, err)
		}
	}
}

// FuzzTextMatchesItself also checks that no word can leave its quotes, or pass for one with a prefix.
func FuzzTextMatchesItself(f *testing.F) {
	for _, seed := range []string{"Moby_Dick.pdf", "吾輩は猫 ǅ ﬁ ㈱", "a\u0301\"§¶*", "🐋\ufe0f\u0301", strings.Repeat("é", 99)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		indexed, _ := listIndexWords(text)
		for _, word := range listQueryWords(text) {
			if !slices.Contains(indexed, word) || word == "" || strings.ContainsAny(word, "\"* \x00"+detailPrefix+contextPrefix+startPrefix) {
				t.Errorf("%q has the query word %q and the indexed words %q", text, word, indexed)
			}
		}
	})
}
