package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/placement"
)

// ErrSkipParity, returned by PutOptions.OnScan, makes the upload go on without parity.
var ErrSkipParity = errors.New("the network has no space for parity")

// scopeWriter saves the chunks below one manifest, and their parity.
type scopeWriter struct {
	*uploader
	builder *parity.Builder
	groups  []parity.Group
	// replicaCounts has the large chunks that need more than 5 replicas. Holders give those to small chunks unasked.
	replicaCounts map[chunk.Key]int
	// The latest manifest is not a member yet, because it may be the scope's own.
	lastManifest []byte
	lastChildren []manifest.Link
}

func (u *uploader) newParityBuilder() *parity.Builder {
	return &parity.Builder{
		Authorize: func(key chunk.Key) identity.Authorization {
			return u.options.Publisher.Authorize(u.options.Network, key)
		},
		Save: func(data []byte) error { return u.startParitySave(data, nil) },
	}
}

func (u *uploader) newScopeWriter() *scopeWriter {
	s := &scopeWriter{uploader: u, builder: u.newParityBuilder(), replicaCounts: make(map[chunk.Key]int)}
	s.builder.OnUnderprotected = s.addUnderprotected
	if u.options.UploadedParity != nil {
		s.builder.OnGroup = func(group parity.Group) { s.groups = append(s.groups, group) }
	}
	return s
}

func (s *scopeWriter) addUnderprotected(member parity.Ref, parityCount int) {
	if member.Size >= placement.MinLargeChunkSize {
		s.replicaCounts[member.Key] = placement.CountReplicas(parityCount)
	}
}

// save is the scope's manifest.SaveFunc.
func (s *scopeWriter) save(cid manifest.CID, data []byte, children []manifest.Link) error {
	if s.options.OmitParity {
		return s.startSave(cid, data, children)
	}
	err := s.builder.Add(chunk.Sum(s.lastManifest), s.lastManifest)
	s.lastManifest = nil
	if cid.IsManifest {
		s.lastManifest = data
		s.lastChildren = children
	} else if err == nil {
		err = s.builder.Add(cid.Key, data)
	}
	if err != nil {
		return err
	}
	return s.startSave(cid, data, children)
}

// finish saves the remaining parity, after the scope's manifest has been passed to save.
func (s *scopeWriter) finish() error {
	if s.lastManifest == nil {
		return cmp.Or(s.builder.CloseGroup(), s.raiseReplicaCounts())
	}
	s.addUnderprotected(parity.Ref{Key: chunk.Sum(s.lastManifest), Size: len(s.lastManifest)}, 0)
	err := cmp.Or(s.saveParityLists(s.builder, s.lastManifest, s.lastChildren), s.raiseReplicaCounts())
	if uploaded := s.options.UploadedParity; len(s.groups) > 0 {
		uploaded.Scopes = append(uploaded.Scopes, UploadedScope{ManifestData: s.lastManifest, Groups: s.groups})
	}
	return err
}

// raiseReplicaCounts tells the holders of each underprotected chunk, as soon as that is saved.
func (s *scopeWriter) raiseReplicaCounts() error {
	raiser, canRaise := s.saver.(ReplicaRaiser)
	if !canRaise {
		return nil
	}
	for key, count := range s.replicaCounts {
		err := s.startTask(0, func() error {
			isSaved := s.waitUntilSaved(manifest.Link{CID: manifest.CID{Key: key}}) == nil &&
				s.waitUntilSaved(manifest.Link{CID: manifest.CID{Key: key, IsManifest: true}}) == nil
			if isSaved {
				raiser.RaiseReplicaCount(s.ctx, key, count)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// saveParityLists makes the lists wait for children as the manifest does, because they have a copy of it.
func (u *uploader) saveParityLists(builder *parity.Builder, manifestData []byte, children []manifest.Link) error {
	lists, err := builder.Finish(manifestData)
	if err != nil {
		return err
	}
	return u.startListSaves(lists, children)
}

func (u *uploader) startListSaves(lists [][]byte, children []manifest.Link) (err error) {
	for index := 0; index < len(lists) && err == nil; index++ {
		err = u.startParitySave(lists[index], children)
	}
	return err
}

// putUnsizedInput is PutProtectedFile for an input that no space check has covered. It saves the parity last.
func (u *uploader) putUnsizedInput(name string, reader io.Reader) (manifest.Content, error) {
	var spool paritySpool
	defer spool.close()
	scope := u.newScopeWriter()
	saveNow := scope.builder.Save
	scope.builder.Save = func(data []byte) error {
		if spool.add(data) != nil {
			return saveNow(data) // Without a temporary file, parity that is early is better than none.
		}
		return nil
	}
	content, err := u.putFile(name, reader, scope.save)
	if err != nil {
		return content, err
	}
	if scope.lastManifest == nil {
		return content, scope.finish()
	}
	u.reportRoot(content.Link.CID, content.Size)
	if err := u.waitUntilSaved(content.Link); err != nil {
		return manifest.Content{}, err
	}
	if err := spool.drain(saveNow); u.ctx.Err() == nil {
		u.recordParity(0, err)
	}
	scope.builder.Save = saveNow
	return content, scope.finish()
}

// waitUntilSaved returns once the chunk link, and so every chunk below it, is saved.
func (u *uploader) waitUntilSaved(link manifest.Link) error {
	u.mutex.Lock()
	dependencies := u.listDependenciesLocked([]manifest.Link{link})
	u.mutex.Unlock()
	return cmp.Or(u.waitForDependencies(dependencies), context.Cause(u.ctx))
}

// startParitySave is startSave for a chunk that can be computed again. It has no receipts in the
// journal, and its failure does not fail the upload.
func (u *uploader) startParitySave(data []byte, children []manifest.Link) error {
	u.mutex.Lock()
	dependencies := u.listDependenciesLocked(children)
	u.mutex.Unlock()
	return u.startTask(cap(data), func() error {
		_, err := u.obtainReceipts(data, dependencies)
		u.recordParity(len(data), err)
		if err == nil {
			chunkbuffer.Release(data)
		}
		return nil
	})
}

// recordParity counts size bytes as saved, unless err is set.
func (u *uploader) recordParity(size int, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.parityErr = cmp.Or(u.parityErr, err)
	if err == nil {
		u.parityBytes += int64(size)
	}
}

// UploadedParity records the parity groups of an upload, whose lists a search may not find yet.
type UploadedParity struct {
	Scopes []UploadedScope
	// ExtendedRoot, unless it is zero, is a tree whose lists have the groups of an earlier edition.
	ExtendedRoot manifest.CID
}

// UploadedScope has the parity groups of one manifest.
type UploadedScope struct {
	ManifestData []byte
	Groups       []parity.Group
}

// HasGroups reports whether the upload has encoded any parity.
func (p *UploadedParity) HasGroups() bool { return len(p.Scopes) > 0 || p.ExtendedRoot.IsManifest }
