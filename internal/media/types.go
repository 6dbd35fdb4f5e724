// Package media has the media types and byte ranges of files, for the gateway and the browser client.
package media

import (
	"cmp"
	_ "embed"
	"net/http"
	"path"
	"strings"
	"sync"
)

//go:embed types.txt
var typesSource string

// typeTable is Lumen's own, since responses are cached for a year and must not depend on the host's.
type typeTable struct{ byExtension, extensions map[string]string }

var getTypeTable = sync.OnceValue(func() typeTable {
	table := typeTable{byExtension: map[string]string{}, extensions: map[string]string{}}
	for line := range strings.Lines(typesSource) {
		fields := strings.Fields(line)
		table.extensions[fields[0]] = "." + fields[1]
		for _, extension := range fields[1:] {
			table.byExtension["."+extension] = cmp.Or(table.byExtension["."+extension], fields[0])
		}
	}
	return table
})

// FindType returns the type that name's extension implies, or "".
func FindType(name string) string {
	return getTypeTable().byExtension[strings.ToLower(path.Ext(name))]
}

// FindExtension returns the usual extension of mediaType, with its dot, or "".
func FindExtension(mediaType string) string { return getTypeTable().extensions[mediaType] }

// DetectType returns the type, without parameters, of a file that starts with head.
func DetectType(head []byte) string {
	mediaType, _, _ := strings.Cut(http.DetectContentType(head), ";")
	return mediaType
}
