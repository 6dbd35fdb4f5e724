// Package fec is the erasure code of repair packets. It has no state and does no I/O.
//
// A message is cut into rows, and each column of bytes is a systematic Cauchy Reed-Solomon code over GF(256).
// A row is at least as long as a packet, so a lost packet erases at most one byte of each column wherever it
// begins. Neither the message nor its repair rows therefore need packets of any particular size.
// docs/transport.md specifies the code, and journal/repair-packets.md compares it with the alternatives.
package fec

import "github.com/klauspost/reedsolomon"

const (
	// PacketSize is the most bytes that one packet carries.
	PacketSize = 1472
	// maxDataRows and maxRepairRows have to fit the field's 256 elements together. A longer message gets wider
	// rows, which also spreads a burst of losses over more columns.
	maxDataRows   = 192
	maxRepairRows = 40
)

var field reedsolomon.LowLevel

// Code is the layout of one message.
type Code struct {
	rowSize, dataRowCount int
}

// NewCode returns the layout of a message of size bytes.
func NewCode(size int) Code {
	rowSize := PacketSize * max(divideRoundingUp(size, maxDataRows*PacketSize), 1)
	return Code{rowSize: rowSize, dataRowCount: divideRoundingUp(size, rowSize)}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// getMaxRepairRows bounds what a peer can make either side compute and store.
func (c Code) getMaxRepairRows() int { return min(c.dataRowCount/4+3, maxRepairRows) }

// GetMaxRepairSize returns the most repair bytes that a message may have.
func (c Code) GetMaxRepairSize() int { return c.getMaxRepairRows() * c.rowSize }

// getCoefficient returns an element of the Cauchy matrix, every square part of which is invertible.
func getCoefficient(repairRow, dataRow int) byte {
	return reedsolomon.Inv(byte(255-repairRow) ^ byte(dataRow))
}

// Encode returns rowCount repair rows, or as many as GetMaxRepairSize allows, of the message that consists of parts.
func (c Code) Encode(rowCount int, parts ...[]byte) []byte {
	repair := make([]byte, min(rowCount, c.getMaxRepairRows())*c.rowSize)
	c.addMessage(repair, parts)
	return repair
}

// addMessage adds the message's terms to each row of repair.
func (c Code) addMessage(repair []byte, parts [][]byte) {
	offset := 0
	for _, part := range parts {
		for len(part) > 0 {
			dataRow, column := offset/c.rowSize, offset%c.rowSize
			size := min(len(part), c.rowSize-column)
			for repairRow := range len(repair) / c.rowSize {
				field.GalMulSliceXor(getCoefficient(repairRow, dataRow), part[:size], repair[repairRow*c.rowSize+column:][:size])
			}
			part = part[size:]
			offset += size
		}
	}
}
