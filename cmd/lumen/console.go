package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"unicode"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// console writes results to stdout, and everything else to stderr.
type console struct {
	stdout, stderr  io.Writer
	isJSON, isQuiet bool
	// isStdoutData means that stdout carries file contents, so JSON goes to stderr.
	isStdoutData bool
	// errorFields, if set, is a result whose fields accompany the error in JSON.
	errorFields any
	// openObject is set while a JSON object with a list in it awaits its last fields.
	openObject *jsonList
}

// printResult prints value as JSON, or else the formatted text.
func (c *console) printResult(value any, format string, arguments ...any) error {
	if c.isJSON {
		return c.printJSON(value)
	}
	_, err := fmt.Fprintf(c.stdout, format, arguments...)
	return err
}

// printJSON prints one object. If a list is open, the object's fields follow the list instead.
func (c *console) printJSON(value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if list := c.openObject; list != nil {
		c.openObject = nil
		return list.close(data)
	}
	output := c.stdout
	if c.isStdoutData {
		output = c.stderr
	}
	_, err = fmt.Fprintf(output, "%s\n", data)
	return err
}

// printNote tells a person something that is not the result.
func (c *console) printNote(format string, arguments ...any) {
	if !c.isQuiet && !c.isJSON {
		fmt.Fprintln(c.stderr, escapeControls(fmt.Sprintf(format, arguments...)))
	}
}

// newLogger logs to stderr. level has been validated as a flag.
func (c *console) newLogger(level string) *slog.Logger {
	var minLevel slog.Level
	_ = minLevel.UnmarshalText([]byte(level))
	options := &slog.HandlerOptions{Level: minLevel}
	if c.isJSON {
		return slog.New(slog.NewJSONHandler(c.stderr, options))
	}
	return slog.New(slog.NewTextHandler(c.stderr, options))
}

// reportError prints err and returns its exit code.
func (c *console) reportError(err error) int {
	report := classifyError(err)
	if !c.isJSON || !c.isStdoutData {
		fmt.Fprintf(c.stderr, "lumen: %s\n", strings.ReplaceAll(escapeControls(report.Message), "\n", "\n       "))
	}
	if c.isJSON {
		fields := map[string]any{}
		if data, err := json.Marshal(c.errorFields); err == nil && c.errorFields != nil {
			_ = json.Unmarshal(data, &fields) // It is an object.
		}
		fields["error"] = report
		_ = c.printJSON(fields) // The exit code still reports the failure.
	}
	return report.ExitCode
}

func quoteName(name string) string { return manifest.QuoteName(name) }

// escapeControls makes a message that can contain file names safe to print on a terminal.
func escapeControls(message string) string {
	var text strings.Builder
	for _, r := range message {
		if unicode.IsGraphic(r) || r == '\n' {
			text.WriteRune(r)
		} else {
			text.WriteString(strings.Trim(strconv.QuoteRuneToGraphic(r), "'"))
		}
	}
	return text.String()
}
