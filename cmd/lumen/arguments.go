package main

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/networkfile"
)

// contentPath is an argument of the form CID[/PATH] or PUBLISHER/NAME[/PATH].
type contentPath struct {
	cid                   lumen.CID
	publisher, name, path string
}

// Decode implements kong.MapperValue.
func (p *contentPath) Decode(context *kong.DecodeContext) error {
	text, err := popText(context, "CID")
	if err != nil {
		return err
	}
	reference, err := lumen.ParseReference(strings.TrimPrefix(text, "/lumen/"))
	*p = contentPath{cid: reference.CID, publisher: reference.Publisher, name: reference.Name, path: reference.Path}
	if errors.Is(err, lumen.ErrInvalidCID) {
		return fmt.Errorf("%w; a name has the form PUBLISHER/NAME", err)
	}
	return err
}

// decodePath replaces kong's mapper of paths, so that file names need not be UTF-8.
func decodePath(context *kong.DecodeContext, target reflect.Value) error {
	path, err := popText(context, "path")
	if isExpandable(context.Value.Name, path) {
		// expandPath removes the trailing separator that forbids an output to be a file.
		requiresDirectory := context.Value.Name == "output" && localfs.IsDirectoryPath(path)
		if path = expandPath(path); requiresDirectory && !localfs.IsDirectoryPath(path) {
			path += string(filepath.Separator)
		}
	} else if path == "" && (context.Value.Required || context.Value.Flag == nil) && err == nil {
		err = errors.New("the path is empty")
	}
	target.SetString(path)
	return err
}

// isExpandable reports whether the value of the path flag flagName names a file.
func isExpandable(flagName, value string) bool {
	return value != "" && value != "-" && (flagName != "network" || !networkfile.IsURL(value))
}

// expandPath returns the absolute path of the entry that the operating system would open for path.
func expandPath(path string) string {
	resolved, err := localfs.ResolveParentComponents(expandHome(path))
	if err != nil {
		return resolved // Opening it reports the error, whereas cleaning it would name another entry.
	}
	return kong.ExpandPath(resolved)
}

// expandHome replaces a leading "~/", and does not clean path.
func expandHome(path string) string {
	if remainder, isInHome := strings.CutPrefix(path, "~/"); isInHome {
		return kong.ExpandPath("~/") + "/" + remainder
	}
	return path
}

// patternFlag is a repeatable flag with one pattern on each line. Its values need not be UTF-8.
type patternFlag []string

// Decode implements kong.MapperValue.
func (p *patternFlag) Decode(context *kong.DecodeContext) error {
	text, err := popText(context, "pattern")
	lines := strings.FieldsFunc(text, func(r rune) bool { return r == '\n' })
	if strings.Contains(text, "\n") {
		*p = append(*p, text) // A file name can have a line break too.
	}
	*p = append(*p, lines...)
	return err
}

// popText returns the next value's exact bytes. Kong's own functions pass it through JSON, which
// replaces whatever is not UTF-8.
func popText(context *kong.DecodeContext, description string) (string, error) {
	token, err := context.Scan.PopValue(description)
	return fmt.Sprint(token.Value), err
}

// socketAddress is a flag value such as 192.0.2.1:4747, [::1]:4747 or :4747.
type socketAddress struct{ netip.AddrPort }

func (a *socketAddress) UnmarshalText(text []byte) (err error) {
	address := strings.TrimSpace(string(text))
	if _, err := strconv.Atoi(address); err == nil {
		address = ":" + address
	}
	if port, ok := strings.CutPrefix(address, "localhost:"); ok {
		address = "127.0.0.1:" + port
	} else if strings.HasPrefix(address, ":") {
		address = "[::]" + address
	}
	if a.AddrPort, err = netip.ParseAddrPort(address); err != nil {
		return fmt.Errorf("%q is not an address such as 192.0.2.1:4747, [2001:db8::1]:4747 or :4747", text)
	}
	return nil
}
