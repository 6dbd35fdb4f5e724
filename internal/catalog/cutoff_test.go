package catalog_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestCutoffVoidsOnlyItsOwnName(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client, key := a.addClient(), a.Publisher.Public()
		for _, name := range []string{"kir", "kır", "sir", "sır", "tir", "tır", "tır", "bir", "bır", "İz"} {
			a.publish(client, name, 1)
		}
		a.publish(client, "tır", 2)
		listed := []identity.PublicKey{key}
		for _, name := range []string{"KIR", "sır", "tir", "bir", "bır", "I\u0307z"} {
			listed = append(listed, catalog.NewScopedCutoff(listed, key, name, 0)...)
		}
		if !slices.Contains(listed, identity.NewCutoff(key, "sir", 0)) {
			t.Error("the list lacks the cutoff that the second release applies to sır")
		}
		a.revoke(append(listed, catalog.NewScopedCutoff(listed, key, "tır", 1)...)...)
		for _, name := range []string{"kir", "sır", "tir", "bir", "bır", "İz"} {
			a.requireNotFound(name)
		}
		for _, name := range []string{"kır", "sir", "tır"} {
			if entry, err := a.addClient().Resolve(t.Context(), "test", name); entry.Name != name || entry.Edition != 1 {
				t.Errorf("%q resolved to %+v, %v; expected its edition 1", name, entry, err)
			}
		}
	})
}

func TestCutoffOfTheSecondReleaseKeepsVoidingItsName(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(_ *testing.T, a archive) {
		key := a.Publisher.Public()
		a.saveWithoutReservation(a.makeEntry("kır", 1, 1))
		listed := []identity.PublicKey{key, identity.NewCutoff(key, "kir", 0)}
		a.revoke(append(listed, catalog.NewScopedCutoff(listed, key, "kir", 0)...)...)
		a.requireNotFound("kır")
	})
}

func TestCutoffOfTheSecondReleaseVoidsNoOtherName(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		a.saveWithoutReservation(a.makeEntry("kır", 1, 1))
		a.revoke(a.Publisher.Public(), identity.NewCutoff(a.Publisher.Public(), "kir", 0))
		_, err := a.addClient().Resolve(t.Context(), "test", "kır")
		knownbug.ExpectFailure(t, "F164", err)
	})
}

func TestScopeDoesNotRestrictACutoffOfAnotherRevocation(t *testing.T) {
	for _, isSameFile := range []bool{false, true} {
		for _, isScopeFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("isSameFile=%t,isScopeFirst=%t", isSameFile, isScopeFirst), func(t *testing.T) {
				runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
					key, file := a.Publisher.Public(), *a.Network
					a.saveWithoutReservation(a.makeEntry("kır", 1, 1))
					revocations := [][]identity.PublicKey{{catalog.NewCutoff(key, "kır", 0)}, catalog.NewScopedCutoff(nil, key, "kir", 0)}
					if isScopeFirst {
						slices.Reverse(revocations)
					}
					for _, elements := range revocations {
						if !isSameFile {
							file = *a.Network
						}
						must(0, file.Revoke(a.Root, append(elements, key)...))
						must(0, a.AddClient(nodetest.Options{}).PublishRevocations(t.Context(), file.Revocations))
					}
					a.requireNotFound("kır")
				})
			})
		}
	}
}

func TestScopeDoesNotRestrictACutoffAnnouncedThroughTheSecondRelease(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		key, scoped, unscoped := a.Publisher.Public(), *a.Network, *a.Network
		a.saveWithoutReservation(a.makeEntry("kır", 1, 1))
		must(0, scoped.Revoke(a.Root, append(catalog.NewScopedCutoff(nil, key, "kir", 0), key)...))
		must(0, unscoped.Revoke(a.Root, key, catalog.NewCutoff(key, "kır", 0)))
		localNode := a.AddClient(nodetest.Options{})
		must(0, localNode.PublishRevocations(t.Context(), scoped.Revocations))
		// A local node of the second release forwards a list only if it has a new element or a higher serial.
		stored, received := must(scoped.ParseRevocations(scoped.Revocations)), must(unscoped.ParseRevocations(unscoped.Revocations))
		isNewElement := func(element identity.PublicKey) bool { return !slices.Contains(stored.Keys, element) }
		if received.Serial > stored.Serial || slices.ContainsFunc(received.Keys, isNewElement) {
			must(0, localNode.PublishRevocations(t.Context(), unscoped.Revocations))
		}
		var violation error
		if entry, err := a.addClient().Resolve(t.Context(), "test", "kır"); err == nil {
			violation = fmt.Errorf("kır resolved to the void edition %d", entry.Edition)
		}
		knownbug.ExpectFailure(t, "F164", violation)
		must(0, localNode.PublishRevocations(t.Context(), unscoped.Revocations))
		a.requireNotFound("kır")
	})
}
