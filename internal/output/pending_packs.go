package output

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// The packs of pending tasks have at most maxPendingPackBytes, and so few large ones wait for the walk.
const maxPendingPackBytes, maxPendingPackCount, maxPendingSpanCount = 48 << 20, 4096, 4 * maxSpansPerBatch

// pendingPacks has a task for each pack of which further files may follow. In a tree that updates have extended, the
// files of many packs alternate, and a request for each run would fetch most blocks several times.
type pendingPacks struct {
	tasks                *simplelru.LRU[manifest.Link, *task]
	packBytes, spanCount int
}

func newPendingPacks() *pendingPacks {
	tasks, _ := simplelru.NewLRU[manifest.Link, *task](maxPendingPackCount+1, nil) // The size is positive.
	return &pendingPacks{tasks: tasks}
}

func (p *pendingPacks) addTask(t *task) {
	p.tasks.Add(t.Link, t)
	p.packBytes += t.Link.Size
	p.spanCount += len(t.spans)
}

// takeTask removes the task of pack. Without one, it returns an empty task.
func (p *pendingPacks) takeTask(pack manifest.Link) *task {
	t, isPending := p.tasks.Peek(pack)
	if !isPending {
		return new(task)
	}
	p.tasks.Remove(pack)
	p.packBytes -= pack.Size
	p.spanCount -= len(t.spans)
	return t
}

func (p *pendingPacks) takeOldestTask() *task {
	pack, _, _ := p.tasks.GetOldest()
	return p.takeTask(pack)
}

func (p *pendingPacks) isOverLimit() bool {
	return p.packBytes > maxPendingPackBytes || p.spanCount > maxPendingSpanCount || p.tasks.Len() > maxPendingPackCount
}
