package main

import (
	"strings"

	"github.com/alecthomas/kong"
)

type completionCommand struct {
	Shell string   `arg:"" enum:"bash,zsh,fish,words" help:"bash, zsh or fish."`
	Words []string `arg:"" optional:"" hidden:"" passthrough:"all" help:"Used by the scripts."`
}

// The scripts ask `lumen completion words`, and fall back to file names if it prints nothing.
var completionScripts = map[string]string{
	"bash": `_lumen() {
  local IFS=$'\n'
  COMPREPLY=($("$1" completion words -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null))
}
complete -o default -F _lumen lumen
`,
	"zsh": `#compdef lumen
_lumen() {
  local -a candidates
  candidates=(${(f)"$($words[1] completion words -- "${(@)words[2,CURRENT]}" 2>/dev/null)"})
  if (( $#candidates )); then compadd -a candidates; else _files; fi
}
compdef _lumen lumen
`,
	"fish": `function __lumen_complete
  set -l current (commandline -ct)
  set -l candidates (lumen completion words -- (commandline -opc)[2..] "$current" 2>/dev/null)
  if set -q candidates[1]
    printf '%s\n' $candidates
  else
    __fish_complete_path "$current"
  end
end
complete -c lumen -f -a '(__lumen_complete)'
`,
}

func (cmd *completionCommand) Run(c *console, parsed *kong.Context) error {
	if script, ok := completionScripts[cmd.Shell]; ok {
		return c.printResult(map[string]string{"script": script}, "%s", script)
	}
	if len(cmd.Words) < 2 { // The first is "--".
		return nil
	}
	c.isJSON = false
	return c.printResult(nil, "%s", strings.Join(completeWord(parsed.Model.Node, cmd.Words[1:]), "\n"))
}

// completeWord returns the candidates for the last of words.
func completeWord(command *kong.Node, words []string) []string {
	prefix, previous := words[len(words)-1], ""
	for _, previous = range words[:len(words)-1] {
		if child := findSubcommand(command, previous); child != nil {
			command = child
		}
	}
	var candidates []string
	add := func(names ...string) {
		for _, name := range names {
			if name != "" && strings.HasPrefix(name, prefix) {
				candidates = append(candidates, name)
			}
		}
	}
	for _, group := range command.AllFlags(true) {
		for _, flag := range group {
			if previous == "--"+flag.Name && !flag.IsBool() {
				candidates = nil
				add(flag.EnumSlice()...)
				return candidates
			}
			if strings.HasPrefix(prefix, "-") {
				add("--" + flag.Name)
				if flag.Tag.Negatable != "" {
					add("--no-" + flag.Name)
				}
			}
		}
	}
	for _, child := range command.Children {
		add(child.Name)
	}
	return candidates
}
