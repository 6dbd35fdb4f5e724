package catalog_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestSplitEdition(t *testing.T) {
	for text, expected := range map[string]uint64{
		"a@1": 1, "a@b@007": 7, "a": 0, "12": 0, "@1": 0, "a@": 0, "a@0": 0, "a@-1": 0, "a@+1": 0, "a@1x": 0, "..@1": 0, "a@99999999999999999999": 0,
	} {
		if name, edition := catalog.SplitEdition(text); edition != expected || (name == text) != (expected == 0) {
			t.Errorf("SplitEdition(%q) = %q, %d; expected edition %d", text, name, edition, expected)
		}
	}
}

func TestResolveEdition(t *testing.T) {
	runArchive(t, 8, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		literal := a.publish(client, "letters@2", 9)
		editions := []catalog.Entry{a.publish(client, "letters", 1), a.publish(client, "letters", 2), a.publish(client, "letters", 3)}
		long := a.publish(client, strings.Repeat("n", catalog.MaxNameSize), 4)
		for name, expected := range map[string]catalog.Entry{
			"LETTERS@1": editions[0], "letters@02": editions[1], "letters@3": editions[2], "letters@2": literal, "letters@2@1": literal,
			long.FormatEditionName(): long,
		} {
			reference := must(catalog.ParseReference("test/" + name + "/path"))
			if actual, err := client.Resolve(t.Context(), reference.Publisher, reference.Name); err != nil || actual != expected {
				t.Errorf("%s resolved to %+v, %v; expected %+v", name, actual, err, expected)
			}
			a.requireListing(wire.CatalogFilter{Publisher: "test", Name: name}, expected)
		}
		a.requireNotFound("letters@4")
		a.requireNotFound("absent@1")

		key := a.Publisher.Public()
		a.revoke(key, catalog.NewCutoff(key, "letters", 2), catalog.NewCutoff(key, "letters@2", 0))
		a.requireNotFound("letters@3")
		editions[0].IsRevoked = true
		editions[1].IsRevoked = true
		if actual := must(a.addClient().Resolve(t.Context(), "test", "letters@2")); actual != editions[1] {
			t.Errorf("a void name hides edition 2: resolved to %+v", actual)
		}
		if actual := must(a.addClient().ListEditions(t.Context(), "test", "letters")); !slices.Equal(actual, editions[:2]) {
			t.Errorf("listed %+v, expected %+v", actual, editions[:2])
		}
		setCutOff(a.Nodes, true)
		if _, err := client.Resolve(t.Context(), "test", "letters@1"); !errors.Is(err, download.ErrTimeout) {
			t.Errorf("without voters, the error is %v; expected a timeout", err)
		}
	})
}
