package main

import (
	"cmp"
	"maps"
	"os"
	osuser "os/user"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/alecthomas/kong"
)

// getDefaultPaths returns the variables that flag defaults refer to.
func getDefaultPaths() kong.Vars {
	configDirectory := getUserDirectory("XDG_CONFIG_HOME", ".config")
	return kong.Vars{
		"default_config":         filepath.Join(configDirectory, "config.toml"),
		"default_network":        filepath.Join(configDirectory, "network.toml"),
		"default_publisher_key":  filepath.Join(configDirectory, "publisher.key"),
		"default_data_dir":       filepath.Join(getUserDirectory("XDG_DATA_HOME", ".local/share"), "node"),
		"default_progress_dir":   filepath.Join(getUserDirectory("XDG_STATE_HOME", ".local/state"), "checks"),
		"default_sync_index_dir": filepath.Join(getUserDirectory("XDG_STATE_HOME", ".local/state"), "mirrors"),
		"default_state_dir":      filepath.Join(getUserDirectory("XDG_STATE_HOME", ".local/state"), "nodes"),
		"default_peer_dir":       filepath.Join(getUserDirectory("XDG_STATE_HOME", ".local/state"), "peers"),
		"default_receipt_dir":    filepath.Join(getUserDirectory("XDG_STATE_HOME", ".local/state"), "receipts"),
		"default_index_dir":      filepath.Join(getUserDirectory("XDG_STATE_HOME", ".local/state"), "search"),
	}
}

// pathMapper gives each path flag the default that it mentions. kong would expand a global variable for
// every flag of every command, which is a sixth of the time that the program takes to start.
type pathMapper struct {
	kong.MapperFunc
	defaults kong.Vars
}

// Vars implements kong.VarsContributor.
func (m pathMapper) Vars(flag *kong.Value) kong.Vars {
	mentioned := maps.Clone(m.defaults)
	maps.DeleteFunc(mentioned, func(name, _ string) bool { return !strings.Contains(flag.Default+flag.Help, name) })
	return mentioned
}

// getHomeDirectory falls back to the user database, because services often run without $HOME. It
// never returns a relative path, which would put state into the tree that put is reading.
func getHomeDirectory() string {
	if home, err := os.UserHomeDir(); err == nil {
		return home
	}
	if account, err := osuser.Current(); err == nil && account.HomeDir != "" {
		return account.HomeDir
	}
	return "/nonexistent"
}

// getUserDirectory follows the XDG base directory specification. Windows uses %LocalAppData%.
func getUserDirectory(variable, homeRelativeDefault string) string {
	base := os.Getenv(variable)
	if !filepath.IsAbs(base) {
		base = filepath.Join(getHomeDirectory(), homeRelativeDefault)
		if runtime.GOOS == "windows" {
			base = cmp.Or(os.Getenv("LocalAppData"), base)
		}
	}
	return filepath.Join(base, "lumen")
}
