package localfs

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// ResolveParentComponents returns a path without ".." that names the same entry as path. It must
// precede filepath.Clean and filepath.Abs: they remove ".." lexically, which names another entry after
// a symbolic link, including one in $PWD. It fails, and returns path, if a ".." does not exist.
func ResolveParentComponents(path string) (string, error) {
	index := strings.LastIndex("/"+path+"/", "/../")
	if index < 0 || runtime.GOOS == "windows" { // Windows itself removes ".." lexically.
		return path, nil
	}
	prefix, remainder := path[:index+len("..")], path[index+len(".."):]
	if !filepath.IsAbs(prefix) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return path, err
		}
		prefix = workingDirectory + "/" + prefix
	}
	resolved, err := filepath.EvalSymlinks(prefix)
	if err != nil {
		return path, err
	}
	return resolved + remainder, nil
}

// FindRelativePath returns the slash-separated path of target in directory, if it is inside. Both are
// results of ResolvePath. A bind mount or letter case can still give one directory several such paths.
func FindRelativePath(directory, target string) (relative string, isInside bool) {
	directoryInfo, _ := os.Stat(directory) // An absent directory is compared by its path alone.
	for previous, ancestor := "", target; ancestor != previous; previous, ancestor = ancestor, filepath.Dir(ancestor) {
		if info, _ := os.Lstat(ancestor); ancestor == directory || os.SameFile(info, directoryInfo) {
			relative, err := filepath.Rel(ancestor, target)
			return filepath.ToSlash(relative), err == nil
		}
	}
	return "", false
}

// GetAbsolutePath resolves only the symbolic links before a "..". The result is relative if the working directory is unknown.
func GetAbsolutePath(path string) string {
	path, _ = ResolveParentComponents(path)
	if absolute, err := filepath.Abs(path); err == nil {
		return absolute
	}
	return path
}

// ResolvePath returns an absolute path without symbolic links, as far as path exists.
func ResolvePath(path string) string {
	path = GetAbsolutePath(path)
	resolved, err := filepath.EvalSymlinks(path)
	switch parent := filepath.Dir(path); {
	case err == nil:
		return resolved
	case parent != path:
		return filepath.Join(ResolvePath(parent), filepath.Base(path))
	}
	return path
}

// IsDirectoryPath reports whether path ends in a separator, "." or "..", which filepath.Clean removes.
func IsDirectoryPath(path string) bool {
	_, name := filepath.Split(path)
	return name == "" || name == "." || name == ".."
}
