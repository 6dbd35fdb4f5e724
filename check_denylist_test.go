package lumen

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestCheckCountsNoHolderThatDeniesPartOfAPack(t *testing.T) {
	for _, denyingCount := range []int{1, 6} {
		t.Run(fmt.Sprint("denyingCount=", denyingCount), func(t *testing.T) {
			sizes := map[string]int{"a": 100, "b": 50_000, "c": 50_000, "d": 50_000, "e": 50_000}
			for index := range 15 {
				sizes[fmt.Sprint("f", index)] = 50_000
			}
			runEmulatedArchive(t, 5, sizes, func(t *testing.T, a *emulatedArchive) {
				a.AddNode(nodetest.Options{})
				denylist := a.openDenylist(a.addClient(), a.cid.String()+"/a")
				<-denylist.loaded
				for _, member := range a.Nodes[:denyingCount] {
					(&Node{node: member.Node}).SetDenylist(denylist)
				}
				var expectedUnreadable []string
				if denyingCount == len(a.Nodes) {
					expectedUnreadable = []string{"a", "b"} // They share a block.
				}
				client := a.addClient()
				for _, repairs := range []bool{false, false, false, true} {
					var unreadable []string
					result := must(client.Check(t.Context(), a.cid, CheckOptions{Repair: repairs, OnFile: func(file FileHealth) {
						if file.Margin < 0 {
							unreadable = append(unreadable, file.Path)
						}
					}}))
					expectedCount := max(ReplicaCount-denyingCount, 0)
					if repairs && expectedUnreadable == nil {
						expectedCount = ReplicaCount
					}
					if slices.Sort(unreadable); result.MinLiveReplicas != expectedCount || !slices.Equal(unreadable, expectedUnreadable) {
						t.Fatalf("repairs is %t: got %+v with %q unreadable, expected %d live replicas and %q", repairs, result, unreadable, expectedCount, expectedUnreadable)
					}
				}
			})
		})
	}
}
