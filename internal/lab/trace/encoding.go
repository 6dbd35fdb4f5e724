package trace

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

const maxLineSize = 16 << 20

// line is one line of a trace file. Exactly one field is set.
type line struct {
	Header    *Header    `json:"header,omitzero"`
	Node      *Node      `json:"node,omitzero"`
	File      *File      `json:"file,omitzero"`
	Operation *Operation `json:"operation,omitzero"`
	Fault     *Fault     `json:"fault,omitzero"`
}

// Write encodes t as JSON Lines.
func (t *Trace) Write(writer io.Writer) error {
	lines := []line{{Header: &t.Header}}
	for index := range t.Nodes {
		lines = append(lines, line{Node: &t.Nodes[index]})
	}
	for index := range t.Files {
		lines = append(lines, line{File: &t.Files[index]})
	}
	for index := range t.Operations {
		lines = append(lines, line{Operation: &t.Operations[index]})
	}
	for index := range t.Faults {
		lines = append(lines, line{Fault: &t.Faults[index]})
	}
	buffered := bufio.NewWriter(writer)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	for _, entry := range lines {
		if err := encoder.Encode(entry); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Read decodes and validates a trace.
func Read(reader io.Reader) (*Trace, error) {
	t := &Trace{}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineSize)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		if err := t.addLine(scanner.Bytes()); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := errors.Join(scanner.Err(), t.Validate()); err != nil {
		return nil, err
	}
	return t, nil
}

func (t *Trace) addLine(data []byte) error {
	var entry line
	if err := DecodeStrict(data, &entry); err != nil {
		return err
	}
	switch entry {
	case line{}:
		return errors.New("expected one of header, node, file, operation and fault")
	case line{Header: entry.Header}:
		t.Header = *entry.Header
	case line{Node: entry.Node}:
		t.Nodes = append(t.Nodes, *entry.Node)
	case line{File: entry.File}:
		t.Files = append(t.Files, *entry.File)
	case line{Operation: entry.Operation}:
		t.Operations = append(t.Operations, *entry.Operation)
	case line{Fault: entry.Fault}:
		t.Faults = append(t.Faults, *entry.Fault)
	default:
		return errors.New("a line holds one record, not several")
	}
	return nil
}

// DecodeStrict decodes JSON and refuses unknown fields, so that a misspelled setting is an error.
func DecodeStrict(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(target)
}
