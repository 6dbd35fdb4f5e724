package store

import (
	"os"
	"testing"
)

func TestOpenCountsOnlyReplicasThatDisappearedWhileClosed(t *testing.T) {
	t.Run("normal file", func(t *testing.T) { testDisappearedReplicas(t, 0) })
	t.Run("overlong file", func(t *testing.T) { testDisappearedReplicas(t, 64) })
}

func testDisappearedReplicas(t *testing.T, initialFileSize int) {
	config, _ := newConfig(t)
	s := openStore(t, config)
	if initialFileSize > 0 {
		expectError(t, os.WriteFile(s.getPath(countName), make([]byte, initialFileSize), 0o600), nil)
	}
	var chunks []testChunk
	var paths []string
	for seed := range 6 {
		c := generateChunk(seed, 100)
		expectError(t, commitChunk(s, c), nil)
		chunks, paths = append(chunks, c), append(paths, getChunkPath(t, s, c))
	}
	assertCountAfterOpen := func(event string, expectedCount int64) {
		t.Helper()
		if s = reopenStore(t, s); s.GetUsage().CorruptCount != expectedCount {
			t.Errorf("CorruptCount is %d after %s, expected %d", s.GetUsage().CorruptCount, event, expectedCount)
		}
	}
	expectError(t, s.Close(), nil)
	expectError(t, os.Remove(paths[0]), nil)
	expectError(t, os.Remove(paths[1]), nil)
	assertCountAfterOpen("the loss of two files", 2)
	assertCountAfterOpen("another restart", 0)

	s.saveCount()
	expectError(t, s.Delete(chunks[2].key), nil)
	contentAtCrash, err := os.ReadFile(s.getPath(countName))
	expectError(t, err, nil)
	expectError(t, s.Close(), nil)
	expectError(t, os.WriteFile(s.getPath(countName), contentAtCrash, 0o600), nil)
	assertCountAfterOpen("a handoff and a crash", 0)

	expectError(t, s.Close(), nil)
	expectError(t, s.writeEpoch(s.Epoch()+1), nil)
	expectError(t, os.Remove(paths[3]), nil)
	assertCountAfterOpen("a handoff by an earlier release", 0)
}
