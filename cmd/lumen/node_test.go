//go:build unix

package main

import (
	"bytes"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestFoundNetwork follows docs/publishing.md, on loopback.
func TestFoundNetwork(t *testing.T) {
	t.Parallel()
	// A socket's path is limited to about 100 bytes, which t.TempDir can exceed.
	socketDirectory := must(os.MkdirTemp("", "lumen"))
	defer os.RemoveAll(socketDirectory)
	supervisor := must(net.ListenPacket("unixgram", filepath.Join(socketDirectory, "notify")))
	defer supervisor.Close()
	u := newUser(t, "NOTIFY_SOCKET="+supervisor.LocalAddr().String(), "LUMEN_NETWORK=archive/network.toml", "LUMEN_PORT_MAPPING=false")

	u.run("network", "create", "--dir", "archive")
	requireContains(t, u.runExpecting(1, "network", "create", "--dir", "archive"), "never replaced")
	requireContains(t, u.runExpecting(1, "node", "--listen", "127.0.0.1:0"), "no bootstrap peers")
	reservation := must(reservePort())
	defer reservation.Close()
	address := reservation.Addr().String()
	peer := strings.TrimSpace(u.run("id", "--advertise", address))
	requireContains(t, u.run("network", "add-peer", peer), peer)
	requireContains(t, u.runExpecting(1, "node", "--data-dir", "unmounted", "--no-create"), "mounted")

	var log bytes.Buffer
	command := u.buildCommand("node", "--founder", "--listen", address, "--json")
	command.Stderr = &log
	stop := u.start(command)
	message := make([]byte, 100)
	must(0, supervisor.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, _, err := supervisor.ReadFrom(message); err != nil || !bytes.HasPrefix(message, []byte("READY=1")) {
		t.Fatalf("notification %q, %v", message, err)
	}
	requireContains(t, u.run("status", "--json"), peer[:64])
	requireContains(t, u.runExpecting(1, "node", "--listen", "127.0.0.1:0"), "in use")

	if code := stop(syscall.SIGTERM); code != 0 {
		t.Fatalf("exit code is %d: %s", code, &log)
	}
	for line := range strings.Lines(log.String()) {
		if decodeJSON[map[string]any](line)["msg"] == nil {
			t.Fatalf("log line %q has no message", line)
		}
	}
	if strings.Contains(u.run("network", "remove-peer", address), peer) {
		t.Fatal("the peer is still listed")
	}
}

func TestUsageErrors(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	for expected, arguments := range map[string][]string{
		"invalid CID":    {"get", "bafy"},
		"unknown flag":   {"ls", absentCID, "--recurse"},
		"positive":       {"ls", absentCID, "--timeout", "0s"},
		"1,5GB":          {"node", "--quota", "1,5GB"},
		"add a unit":     {"node", "--quota", "500"},
		"minimum":        {"node", "--upload-rate", "10B/s"},
		"one of":         {"node", "--protocol-version", "4"},
		"not an address": {"node", "--listen", "nowhere"},
		"provider-limit": {"node", "--provider-limit=-1"},
		"path is empty":  {"put", ""},
	} {
		report := decodeJSON[errorOutput](u.runExpecting(2, append(arguments, "--json")...)).Error
		requireContains(t, report.Message, expected)
	}
	requireContains(t, u.runExpecting(1, "get", absentCID), "--network")
}

func TestSettingPrecedence(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	ids := make(map[string]string)
	for _, name := range []string{"flag", "variable", "table", "top"} {
		ids[name] = u.run("id", "--data-dir", "config/lumen/"+name)
	}
	u.variables = []string{"XDG_CONFIG_HOME=" + u.getPath("config")}
	requireSource := func(name string, arguments ...string) {
		t.Helper()
		requireContains(t, u.run(append([]string{"id"}, arguments...)...), ids[name])
	}
	u.writeFile("config/lumen/config.toml", "\ufeffdata_dir = 'top'\r\n")
	requireSource("top")
	u.writeFile("config/lumen/config.toml", "data_dir = 'top'\n[id]\ndata-dir = 'table'\n")
	requireSource("table")
	u.variables = append(u.variables, "LUMEN_DATA_DIR=config/lumen/variable")
	requireSource("variable")
	requireSource("flag", "--data-dir", "config/lumen/flag")
	requireContains(t, u.run("config", "id"), "# LUMEN_DATA_DIR", `# recreate = "false"`)

	for content, expected := range map[string]string{
		"qouta = '1GB'":                   `unknown key "qouta"`,
		"[get]\nquota = '1GB'":            `unknown key "get.quota"`,
		"[nodes]":                         "unknown table [nodes]",
		"quota = 1GB":                     "line 1",
		"exclude = [['a']]":               "not of lists",
		"timeout = 30":                    "missing unit",
		"log_level = 'loud'":              "not one of",
		"always-on = true\nalways_on = 1": "same setting",
	} {
		u.writeFile("bad.toml", content)
		requireContains(t, u.runExpecting(2, "id", "--config", "bad.toml"), "bad.toml", expected)
	}
	requireContains(t, u.runExpecting(2, "id", "--config", "absent.toml"), "absent.toml")
	requireContains(t, newUser(t, "LUMEN_QUOTA=much").runExpecting(2, "node"), "LUMEN_QUOTA")
}

func TestUnquotedTextSettingKeepsItsSpelling(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("config.toml", "node = {quota = 1_000_000_000}\r\n[put]\r\nname = 1.10 # 5\r\n"+
		"exclude = ['a', 2019_01, 1.10, +inf, 0x1F,\r\n 2024-01-01T10:00:00Z, 2024-01-01 10:00:00, 2024-01-01 , 10:00:00.50]\r\n")
	requireContains(t, u.run("config", "put", "--config", "config.toml"), `name = "1.10"`,
		`"a\n2019_01\n1.10\n+inf\n0x1F\n2024-01-01T10:00:00Z\n2024-01-01 10:00:00\n2024-01-01\n10:00:00.50"`)
	requireContains(t, u.run("config", "node", "--config", "config.toml"), `quota = "1000000000"`)
}

func TestCompletion(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	for line, expected := range map[string]string{
		"pu":                 "put\npublisher",
		"network a":          "add-peer",
		"get x --over":       "--overwrite",
		"node --no-port":     "--no-port-mapping",
		"node --log-level w": "warn",
		"put ":               "",
	} {
		if actual := u.run(append([]string{"completion", "words", "--"}, strings.Split(line, " ")...)...); actual != expected {
			t.Errorf("%q: got %q, expected %q", line, actual, expected)
		}
	}
}
