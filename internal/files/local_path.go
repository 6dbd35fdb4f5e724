package files

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// ResolveParentComponents returns a path without ".." that names the same entry as path. It must
// precede filepath.Clean and filepath.Abs: they remove ".." lexically, which names another entry after
// a symbolic link, including one in $PWD. A path whose ".." does not exist is returned unchanged.
func ResolveParentComponents(path string) string {
	index := strings.LastIndex("/"+path+"/", "/../")
	if index < 0 || runtime.GOOS == "windows" { // Windows itself removes ".." lexically.
		return path
	}
	prefix, remainder := path[:index+len("..")], path[index+len(".."):]
	if !filepath.IsAbs(prefix) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return path
		}
		prefix = workingDirectory + "/" + prefix
	}
	resolved, err := filepath.EvalSymlinks(prefix)
	if err != nil {
		return path
	}
	return resolved + remainder
}
