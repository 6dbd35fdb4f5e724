package main

import (
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen"
)

// contentPath is an argument of the form CID or CID/PATH.
type contentPath struct {
	cid  lumen.CID
	path string
}

// Decode implements kong.MapperValue.
func (p *contentPath) Decode(context *kong.DecodeContext) error {
	text, err := popText(context, "CID")
	if err != nil {
		return err
	}
	text, p.path, _ = strings.Cut(strings.TrimPrefix(text, "/lumen/"), "/")
	p.cid, err = lumen.ParseCID(strings.TrimSpace(text))
	return err
}

// decodePath replaces kong's mapper of paths, so that file names need not be UTF-8.
func decodePath(context *kong.DecodeContext, target reflect.Value) error {
	path, err := popText(context, "path")
	if path != "" && path != "-" {
		path = kong.ExpandPath(path)
	} else if path == "" && context.Value.Required && err == nil {
		err = errors.New("the path is empty")
	}
	target.SetString(path)
	return err
}

// popText returns the next value's exact bytes. Kong's own functions pass it through JSON, which
// replaces whatever is not UTF-8.
func popText(context *kong.DecodeContext, description string) (string, error) {
	token, err := context.Scan.PopValue(description)
	return fmt.Sprint(token.Value), err
}
