package catalog_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node"
)

var historyCount = flag.Int("histories", 11, "number of seeds of TestHistoriesWithStallsAndCrashesAreSerial")

// hookedBackend calls runStep around each request. Its error is returned instead of the request's result.
type hookedBackend struct {
	catalog.Backend
	// runStep calls send at most once, possibly after it has returned.
	runStep func(isWrite bool, send func() error) error
}

func (b hookedBackend) ReadCatalogHead(ctx context.Context, request catalog.HeadRequest) (catalog.Head, error) {
	return runHooked(b, func() (catalog.Head, error) { return b.Backend.ReadCatalogHead(ctx, request) })
}

func (b hookedBackend) ReserveEdition(ctx context.Context, reservation []byte) (catalog.Grant, error) {
	return runHooked(b, func() (catalog.Grant, error) { return b.Backend.ReserveEdition(ctx, reservation) })
}

func runHooked[T any](b hookedBackend, call func() (T, error)) (zero T, _ error) {
	var result T
	if err := b.runStep(false, func() (err error) { result, err = call(); return err }); err != nil {
		return zero, err
	}
	return result, nil
}

func (b hookedBackend) WriteCatalogEntry(ctx context.Context, write catalog.Write) error {
	if write.WaitUntilReady != nil {
		if err := write.WaitUntilReady(); err != nil {
			return err
		}
	}
	write.WaitUntilReady = nil
	return b.runStep(true, func() error { return b.Backend.WriteCatalogEntry(ctx, write) })
}

// contentModel gives each CID the IDs of the operations that have made it: one plain publication, and then updates.
type contentModel struct{ idsByCID sync.Map }

func (m *contentModel) addContent(ids []int) manifest.CID {
	cid := makeCID(0)
	copy(cid.Key[:], fmt.Sprint(ids))
	m.idsByCID.Store(cid, ids)
	return cid
}

func (m *contentModel) getIDs(cid manifest.CID) []int {
	ids, _ := m.idsByCID.Load(cid)
	return ids.([]int)
}

func (m *contentModel) runOperation(a archive, client catalog.Client, name string, id int, isUpdate bool) (err error) {
	if !isUpdate {
		_, err = client.Record(a.t.Context(), catalog.Publication{Publisher: a.Publisher, Name: name, CID: m.addContent([]int{id})})
		return err
	}
	_, err = client.Update(a.t.Context(), a.Publisher, name, func(base catalog.Entry) (catalog.Revision, error) {
		ids := m.getIDs(base.CID)
		if slices.Contains(ids, id) {
			a.t.Errorf("%s: update %d is applied again to edition %d, which consists of %v", name, id, base.Edition, ids)
		}
		ids = append(slices.Clone(ids), id)
		return catalog.Revision{CID: m.addContent(ids), Save: func() error { return nil }}, nil
	})
	return err
}

func (m *contentModel) readLatestIDs(a archive, client catalog.Client, name string) []int {
	return m.getIDs(must(client.Resolve(a.t.Context(), "test", name)).CID)
}

// F810.
func TestUpdateDoesNotHideAStalledPublication(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		var model contentModel
		client := a.addClient()
		// Near 2^20, the skipped number and the base can belong to different fences.
		for _, firstEdition := range []uint64{1, 1<<20 - 1, 1 << 20} {
			name := fmt.Sprint("letters ", firstEdition)
			must(0, client.Backend.WriteCatalogEntry(t.Context(), client.BuildWrite(a.Publisher, catalog.Entry{Name: name, Edition: firstEdition, CID: model.addContent([]int{0})})))
			update := sync.OnceFunc(func() { must(0, model.runOperation(a, client, name, 2, true)) })
			stalled := client
			stalled.Backend = hookedBackend{client.Backend, func(isWrite bool, send func() error) error {
				if isWrite {
					update()
				}
				return send()
			}}
			must(0, model.runOperation(a, stalled, name, 1, false))
			if ids := model.readLatestIDs(a, client, name); ids[0] != 1 {
				t.Errorf("%s consists of the operations %v, expected [1] or [1 2]", name, ids)
			}
		}
	})
}

// F810: the read of a repeated publication completes the interrupted one, after an update has read its base.
func TestUpdateDoesNotHideARepeatedPublication(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		var model contentModel
		client := a.addClient()
		must(0, model.runOperation(a, client, "letters", 0, false))
		interrupted := &interruptedBackend{Backend: client.Backend}
		_ = model.runOperation(a, catalog.Client{Backend: interrupted, Network: client.Network}, "letters", 1, false)
		staleHead := catalog.Head{Statement: interrupted.write.Statement, LastEdition: 2}
		staleHead.Current = must(catalog.NewEntry(a.Publisher, "letters"))
		staleHead.Current.Edition = 2
		staleHead.Current.CID = model.addContent([]int{1})

		must(0, model.runOperation(a, client, "letters", 2, true))
		repeating := catalog.Client{Backend: &staleHeadBackend{Backend: client.Backend, head: &staleHead}, Network: client.Network}
		must(0, model.runOperation(a, repeating, "letters", 1, false))
		if ids := model.readLatestIDs(a, client, "letters"); ids[0] != 1 {
			t.Errorf("the name consists of the operations %v, expected [1] or [1 2]", ids)
		}
	})
}

// F851: two updates extend the writer's edition before it learns the outcome of its write. The second skips a number,
// so the fence covers that edition.
func TestExtendedEditionIsNotRepeated(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		interrupted := client
		interrupted.Backend = hookedBackend{client.Backend, func(isWrite bool, send func() error) error {
			if isWrite {
				return errInterrupted
			}
			return send()
		}}
		for index := range 4 {
			name, isUpdate, hasPendingReservation := fmt.Sprint("letters ", index), index&1 > 0, index&2 > 0
			must(client.Record(t.Context(), catalog.Publication{Publisher: a.Publisher, Name: name, CID: makeCID(1)}))
			extend := sync.OnceFunc(func() {
				must(replaceContent(a, client, name, makeCID(3)))
				_, _ = replaceContent(a, interrupted, name, makeCID(4))
				must(replaceContent(a, client, name, makeCID(5)))
				if hasPendingReservation {
					_, _ = replaceContent(a, interrupted, name, makeCID(6))
				}
			})
			stalled := catalog.Client{Backend: stalledWriteBackend{client.Backend, extend}, Network: client.Network}
			var entry catalog.Entry
			if isUpdate {
				entry = must(replaceContent(a, stalled, name, makeCID(2)))
			} else {
				entry = must(stalled.Record(t.Context(), catalog.Publication{Publisher: a.Publisher, Name: name, CID: makeCID(2)}))
			}
			if latest := must(client.Resolve(t.Context(), "test", name)); latest.CID != makeCID(5) || entry.Edition != 2 {
				t.Errorf("%s: the writer reports edition %d, and the latest has %v; expected 2 and %v", name, entry.Edition, latest.CID, makeCID(5))
			}
		}
	})
}

// F850.
func TestConflictingUpdatesTakeEffectOnce(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		reader := a.addClient()
		must(reader.Record(t.Context(), catalog.Publication{Publisher: a.Publisher, Name: "letters", CID: makeCID(1)}))
		var writers sync.WaitGroup
		for _, cid := range []manifest.CID{makeCID(2), makeCID(3), makeCID(4)} {
			client := a.addClient()
			client.Backend = stalledWriteBackend{client.Backend, func() { time.Sleep(5 * time.Second) }}
			writers.Go(func() {
				if _, err := replaceContent(a, client, "letters", cid); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(3 * time.Second)
		}
		writers.Wait()
		if editions := must(reader.ListEditions(t.Context(), "test", "letters")); len(editions) != 4 {
			t.Errorf("3 updates have added %d editions", len(editions)-1)
		}
	})
}

// F851: readers would see that edition until the other writer's entry hides it.
func TestPreemptedUpdateWritesNoEntry(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		client := a.addClient()
		must(client.Record(t.Context(), catalog.Publication{Publisher: a.Publisher, Name: "letters", CID: makeCID(1)}))
		preempt := sync.OnceValue(func() error {
			_, err := replaceContent(a, client, "letters", makeCID(2))
			return err
		})
		must(client.Update(t.Context(), a.Publisher, "letters", func(catalog.Entry) (catalog.Revision, error) {
			return catalog.Revision{CID: makeCID(3), Save: preempt}, nil
		}))
		if editions := must(client.ListEditions(t.Context(), "test", "letters")); len(editions) != 3 || editions[2].CID != makeCID(3) {
			t.Errorf("the editions are %+v, expected one for each writer, and the preempted one last", editions)
		}
	})
}

// replaceContent is an update that conflicts with every other.
func replaceContent(a archive, client catalog.Client, name string, cid manifest.CID) (catalog.Entry, error) {
	return client.Update(a.t.Context(), a.Publisher, name, func(catalog.Entry) (catalog.Revision, error) {
		return catalog.Revision{CID: cid, Save: func() error { return nil }}, nil
	})
}

// stalledWriteBackend calls stall between a write and the read of the highest number.
type stalledWriteBackend struct {
	catalog.Backend
	stall func()
}

func (b stalledWriteBackend) WriteCatalogEntry(ctx context.Context, write catalog.Write) error {
	write.OnLastEdition = nil
	defer b.stall()
	return b.Backend.WriteCatalogEntry(ctx, write)
}

// staleHeadBackend returns head until the first write.
type staleHeadBackend struct {
	catalog.Backend
	head *catalog.Head
}

func (b *staleHeadBackend) ReadCatalogHead(ctx context.Context, request catalog.HeadRequest) (catalog.Head, error) {
	if b.head != nil {
		return *b.head, nil
	}
	return b.Backend.ReadCatalogHead(ctx, request)
}

func (b *staleHeadBackend) WriteCatalogEntry(ctx context.Context, write catalog.Write) error {
	b.head = nil
	return b.Backend.WriteCatalogEntry(ctx, write)
}

// faultSchedule stalls one writer before and after its requests, and may crash it at one of them.
type faultSchedule struct {
	mutex                      sync.Mutex
	random                     *rand.Rand
	stepCount, crashStepNumber int
	delayedRequests            *sync.WaitGroup
}

// drawStall returns 0, or up to 3 times the time for which an update first waits for a reservation.
func (s *faultSchedule) drawStall(probability float64) time.Duration {
	if s.random.Float64() >= probability {
		return 0
	}
	return time.Duration(s.random.Int64N(int64(6 * time.Second)))
}

func (s *faultSchedule) runStep(isWrite bool, send func() error) error {
	s.mutex.Lock()
	s.stepCount++
	hasCrashed := s.stepCount >= s.crashStepNumber
	isStillSent := s.stepCount == s.crashStepNumber && s.random.IntN(3) > 0
	stallBefore, stallAfter := s.drawStall(0.05), s.drawStall(0.05)
	if isWrite && s.stepCount < 8 {
		stallBefore = 3 * s.drawStall(0.7)
	}
	s.mutex.Unlock()
	sendAfterStall := func() error {
		time.Sleep(stallBefore)
		return send()
	}
	if isStillSent {
		s.delayedRequests.Go(func() { _ = sendAfterStall() })
	}
	if hasCrashed {
		return errInterrupted
	}
	defer time.Sleep(stallAfter)
	return sendAfterStall()
}

type operation struct {
	isUpdate           bool
	startTime, endTime time.Time
	err                error
}

// findOrderViolation returns nil if some serial order that respects real time ends with exactly the operations latestIDs,
// and has all other acknowledged ones before them. An operation that has failed can take effect at any later time.
func findOrderViolation(operations []operation, latestIDs []int) error {
	for index, laterID := range latestIDs {
		for earlierID, earlier := range operations {
			isEarlier := slices.Contains(latestIDs[:index], earlierID) || earlier.err == nil && !slices.Contains(latestIDs, earlierID)
			if later := operations[laterID]; isEarlier && later.err == nil && later.endTime.Before(earlier.startTime) {
				return fmt.Errorf("operation %d has to precede %d, which was acknowledged before its start", earlierID, laterID)
			}
		}
	}
	return nil
}

func TestHistoriesWithStallsAndCrashesAreSerial(t *testing.T) {
	runArchive(t, 6, node.Config{}, func(t *testing.T, a archive) {
		clients := []catalog.Client{a.addClient(), a.addClient(), a.addClient()}
		var histories sync.WaitGroup
		for seed := range uint64(*historyCount) {
			histories.Go(func() { checkRandomHistory(a, clients, seed) })
			time.Sleep(time.Second / 2)
		}
		histories.Wait()
	})
}

func checkRandomHistory(a archive, clients []catalog.Client, seed uint64) {
	var model contentModel
	var writers sync.WaitGroup
	random, name := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("seed ", seed)
	must(0, model.runOperation(a, clients[0], name, 0, false))
	operations := make([]operation, 1+len(clients))
	operations[0].endTime = time.Now()
	for index, client := range clients {
		id, startDelay := index+1, time.Duration(1+random.Int64N(int64(3*time.Second)))
		schedule := &faultSchedule{random: rand.New(rand.NewPCG(seed, uint64(id))), crashStepNumber: 1 << 30, delayedRequests: &writers}
		if random.IntN(4) == 0 {
			schedule.crashStepNumber = 1 + random.IntN(7)
		}
		client.Backend = hookedBackend{client.Backend, schedule.runStep}
		o := &operations[id]
		// The numbers of plain publications are 0, 1, 1 and 2 in turn.
		o.isUpdate = uint64(index) >= (seed%4+1)/2
		writers.Go(func() {
			time.Sleep(startDelay)
			o.startTime = time.Now()
			o.err = model.runOperation(a, client, name, id, o.isUpdate)
			o.endTime = time.Now()
			if o.err != nil && !errors.Is(o.err, errInterrupted) {
				a.t.Errorf("seed %d: operation %d failed without a crash: %v", seed, id, o.err)
			}
		})
	}
	writers.Wait()
	latestIDs := model.readLatestIDs(a, clients[0], name)
	if err := findOrderViolation(operations, latestIDs); err != nil {
		a.t.Errorf("seed %d: the latest edition consists of %v, but %v; operations: %+v", seed, latestIDs, err, operations)
	}
}
