package moderation

import (
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/takedown"
)

const (
	DenylistResolutionTimeout = denylistResolutionTimeout
	ParityLeadTime            = parityLeadTime
)

func (d *Denylist) WaitUntilLoaded()           { <-d.loaded }
func (d *Denylist) GetPath() string            { return d.path }
func (d *Denylist) GetRanges() takedown.Ranges { return d.getRanges() }
func (d *Denylist) CoversReference(reference catalog.Reference) bool {
	return d.coversReference(reference)
}

func (p *TakedownPlan) GetRanges() takedown.Ranges       { return p.ranges }
func (p *TakedownPlan) SetRanges(ranges takedown.Ranges) { p.ranges = ranges }
func (p *TakedownPlan) GetActive() []takedown.Hash       { return p.active }
func (p *TakedownPlan) AddActive(ids []takedown.Hash)    { p.active = append(p.active, ids...) }

var PublishStatement = (*Client).publishStatement

var ParseDenylist = parseDenylist
