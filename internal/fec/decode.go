package fec

import (
	"slices"

	"github.com/klauspost/reedsolomon"
)

// Span is the half-open interval [Start, End) of offsets.
type Span struct{ Start, End int }

// Plan says how to recover the missing bytes of a message.
type Plan struct {
	code  Code
	bands []band
	// repairRowCount is 1 more than the highest repair row that a band uses.
	repairRowCount int
}

// band is a run of columns that lack the same rows, with as many repair rows that have arrived for it.
type band struct {
	columns                 Span
	missingRows, repairRows []int
}

// PlanRecovery takes the missing spans of the message and the received spans of its repair rows, each in ascending
// order. It returns nil if they do not suffice, or if there are more spans than the loss of whole packets explains.
func (c Code) PlanRecovery(missing, receivedRepair []Span) *Plan {
	if maxSpanCount := 2 * c.GetMaxRepairSize() / PacketSize; len(missing)+len(receivedRepair) > maxSpanCount {
		return nil
	}
	boundaries := []int{0, c.rowSize}
	for _, span := range slices.Concat(missing, receivedRepair) {
		boundaries = append(boundaries, span.Start%c.rowSize, span.End%c.rowSize)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)

	plan := &Plan{code: c}
	for index, column := range boundaries[:len(boundaries)-1] {
		missingRows := c.listRows(missing, column)
		if len(missingRows) == 0 {
			continue
		}
		repairRows := c.listRows(receivedRepair, column)
		if len(repairRows) < len(missingRows) {
			return nil
		}
		repairRows = repairRows[:len(missingRows)]
		plan.bands = append(plan.bands, band{Span{column, boundaries[index+1]}, missingRows, repairRows})
		plan.repairRowCount = max(plan.repairRowCount, repairRows[len(repairRows)-1]+1)
	}
	return plan
}

// listRows returns the rows in which spans cover column.
func (c Code) listRows(spans []Span, column int) (rows []int) {
	for _, span := range spans {
		for row := divideRoundingUp(span.Start-column, c.rowSize); row*c.rowSize+column < span.End; row++ {
			rows = append(rows, row)
		}
	}
	return rows
}

// Recover fills in the missing spans of message, which must be zero. repair has GetMaxRepairSize bytes, and is overwritten.
func (p *Plan) Recover(message, repair []byte) {
	rowSize := p.code.rowSize
	// Addition is its own inverse, so this leaves the terms of the missing bytes in each repair row.
	p.code.addMessage(repair[:p.repairRowCount*rowSize], [][]byte{message})
	var scratch []byte
	var equations [][]byte
	for _, b := range p.bands {
		// An equation is the coefficients of the missing rows, followed by their sum in each of the band's columns.
		unknownCount := len(b.missingRows)
		equationSize := unknownCount + b.columns.End - b.columns.Start
		scratch = slices.Grow(scratch[:0], unknownCount*equationSize)
		for _, repairRow := range b.repairRows {
			for _, dataRow := range b.missingRows {
				scratch = append(scratch, getCoefficient(repairRow, dataRow))
			}
			scratch = append(scratch, repair[repairRow*rowSize:][b.columns.Start:b.columns.End]...)
		}
		equations = slices.AppendSeq(equations[:0], slices.Chunk(scratch, equationSize))
		solveEquations(equations)
		for index, dataRow := range b.missingRows {
			copy(message[dataRow*rowSize+b.columns.Start:], equations[index][unknownCount:])
		}
	}
}

// solveEquations is Gauss-Jordan elimination. No pivot of a Cauchy matrix is zero. The library's own decoder
// would invert a matrix of all the data rows for each band.
func solveEquations(equations [][]byte) {
	for index, pivot := range equations {
		field.GalMulSlice(reedsolomon.Inv(pivot[index]), pivot, pivot)
		for otherIndex, other := range equations {
			if otherIndex != index {
				field.GalMulSliceXor(other[index], pivot, other)
			}
		}
	}
}
