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
	_, err = fmt.Fprintf(c.openObject.output, "%s,%q:[", data[:len(data)-1], name)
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
