package takedown

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// openStorage loads directory, and returns the error of load too.
func (m moderation) openStorage(directory string) (*storage, error) {
	files := Files{FS: disk.OS, Path: filepath.Join(directory, "tail"), SegmentDirectory: filepath.Join(directory, "segments"), Prepare: func() error { return nil }}
	s := &storage{Files: files, set: newSet(MaxSetSize, new(identity.RevocationSet))}
	return s, s.load(identity.NewCertificateVerifier(m.network))
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// saveSegments saves 3 segments and a rest, in which statements of m and other alternate.
func (m moderation) saveSegments(t *testing.T, directory string, other moderation) (*storage, []Signed) {
	s, err := m.openStorage(directory)
	requireNoError(t, err)
	var statements []Signed
	for index := range 14 {
		statements = append(statements, []moderation{m, other}[index%2].signTakedown(index, 11_000))
	}
	requireNoError(t, s.set.merge(statements, identity.NewCertificateVerifier(m.network)))
	requireNoError(t, s.save())
	return s, statements
}

func (s *storage) listSegmentPaths() []string {
	paths, _ := filepath.Glob(filepath.Join(s.SegmentDirectory, "*"))
	return paths
}

// requireReloaded checks that a restart finds the same statements, and can read each.
func (m moderation) requireReloaded(t *testing.T, s *storage, expectedCount, expectedSegmentCount int) {
	t.Helper()
	requireNoError(t, s.save())
	loaded, err := m.openStorage(filepath.Dir(s.Path))
	requireNoError(t, err)
	ids := loaded.set.listIDs(selector{})
	if len(ids) != expectedCount || !slices.Equal(ids, s.set.listIDs(selector{})) || len(s.listSegmentPaths()) != expectedSegmentCount || s.set.getUnsealedSize() >= segmentSize {
		t.Fatalf("%d statements in %d segments, expected %d in %d", len(ids), len(s.listSegmentPaths()), expectedCount, expectedSegmentCount)
	}
	for _, source := range []*storage{s, loaded} {
		_, err = (&page{ids: ids}).readStatements(source)
		requireNoError(t, err)
	}
}

func TestRevocationFreesTheSegmentsOfItsModerator(t *testing.T) {
	m := createModeration()
	s, _ := m.saveSegments(t, t.TempDir(), m.addModerator())
	m.requireReloaded(t, s, 14, 3)
	m.revoke(t, s.set)
	m.requireReloaded(t, s, 7, 1)
}

func TestDamagedSegmentLosesOnlyItsOwnStatements(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		m := createModeration()
		s, statements := m.saveSegments(t, t.TempDir(), m)
		path := s.listSegmentPaths()[0]
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		data[len(data)/3] ^= 1
		requireNoError(t, os.WriteFile(path, data, 0o600))
		if isRunning {
			_, err = (&page{ids: s.set.listIDs(selector{})}).readStatements(s)
		} else {
			s, err = m.openStorage(filepath.Dir(s.Path))
		}
		if count := len(s.set.listIDs(selector{})); err == nil || count != 10 {
			t.Fatalf("isRunning %t: %d statements with error %v, expected 10 and an error", isRunning, count, err)
		}
		requireNoError(t, s.set.merge(statements, identity.NewCertificateVerifier(m.network)))
		m.requireReloaded(t, s, 14, 3)
	}
}

func TestCrashAfterSealingLeavesNoDuplicate(t *testing.T) {
	m := createModeration()
	s, statements := m.saveSegments(t, t.TempDir(), m)
	requireNoError(t, os.WriteFile(s.Path, bundle{Statements: statements}.encode(), 0o600))
	s, err := m.openStorage(filepath.Dir(s.Path))
	requireNoError(t, err)
	m.requireReloaded(t, s, 14, 3)
}
