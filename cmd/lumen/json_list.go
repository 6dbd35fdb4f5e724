package main

import (
	"bufio"
	"encoding/json"
	"fmt"
)

// jsonList streams a list that can be too long for memory. The next printJSON or reportError
// completes the object around it, so the output is always one valid JSON document.
type jsonList struct {
	output    *bufio.Writer
	separator string
}

// startList begins an object with the fields of head, followed by a list called name.
func (c *console) startList(head any, name string) (*jsonList, error) {
	data, err := json.Marshal(head)
	if err != nil {
		return nil, err
	}
	c.openObject = &jsonList{output: bufio.NewWriter(c.stdout)}
	fields := data[:len(data)-1]
	if len(fields) > len("{") {
		fields = append(fields, ',')
	}
	_, err = fmt.Fprintf(c.openObject.output, "%s%q:[", fields, name)
	return c.openObject, err
}

func (l *jsonList) add(element any) error {
	data, err := json.Marshal(element)
	if err == nil {
		_, err = fmt.Fprintf(l.output, "%s%s", l.separator, data)
		l.separator = ","
	}
	return err
}

// startNext ends the list, and begins another called name in the same object.
func (l *jsonList) startNext(name string) {
	fmt.Fprintf(l.output, "],%q:[", name)
	l.separator = ""
}

// close ends the list and appends the fields of a JSON object.
func (l *jsonList) close(tail []byte) error {
	if len(tail) > len("{}") {
		tail[0] = ','
	} else {
		tail = []byte("}")
	}
	fmt.Fprintf(l.output, "]%s\n", tail)
	return l.output.Flush()
}

// maxDeferredElements bounds the memory of a deferredList.
const maxDeferredElements = 16 << 10

// deferredList is a list whose elements are known before the other fields of its object. It prints
// nothing for a command that fails, unless it has outgrown memory and begun to stream.
type deferredList[Element, Output any] struct {
	console  *console
	name     string
	convert  func(Element) Output
	elements []Element
	list     *jsonList
	err      error
}

func (l *deferredList[Element, Output]) add(element Element) {
	l.elements = append(l.elements, element)
	if len(l.elements) == maxDeferredElements {
		l.flush(struct{}{})
	}
}

func (l *deferredList[Element, Output]) flush(head any) {
	if l.list == nil {
		l.list, l.err = l.console.startList(head, l.name)
	}
	for index := 0; index < len(l.elements) && l.err == nil; index++ {
		l.err = l.list.add(l.convert(l.elements[index]))
	}
	l.elements = l.elements[:0]
}

// finish prints the object, with the fields of summary.
func (l *deferredList[Element, Output]) finish(summary any) error {
	tail := summary
	if l.list == nil {
		tail = struct{}{}
	}
	l.flush(summary)
	if l.err != nil {
		return l.err
	}
	return l.console.printJSON(tail)
}
