// Command lumen runs a node of a Lumen network, and stores and fetches files. docs/cli.md
// describes every command.
package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine is the grammar. A command's Run method can take a context.Context and a *console.
type commandLine struct {
	JSON   bool   `name:"json" help:"Print results and errors as JSON."`
	Quiet  bool   `short:"q" help:"Print no progress and no notes."`
	Config string `type:"path" placeholder:"FILE" help:"Configuration file (default: ${default_config})."`

	Put     putCommand     `cmd:"" group:"Files" help:"Store a file or directory, and print its CID."`
	Get     getCommand     `cmd:"" group:"Files" help:"Download a file or directory."`
	Sync    syncCommand    `cmd:"" group:"Files" help:"Update a local mirror of a directory."`
	Cat     catCommand     `cmd:"" group:"Files" help:"Write a file to standard output."`
	List    listCommand    `cmd:"" group:"Files" name:"ls" help:"List a directory."`
	Gateway gatewayCommand `cmd:"" group:"Files" help:"Serve the network's files over HTTP."`
	Web     webCommand     `cmd:"" group:"Files" help:"Write the browser client as static files."`
	Check   checkCommand   `cmd:"" group:"Files" help:"Have the holders prove that they have every chunk."`

	catalogCommands

	Node   nodeCommand   `cmd:"" group:"Nodes" help:"Run a storage node."`
	ID     idCommand     `cmd:"" group:"Nodes" name:"id" help:"Print a node's identity, creating it if necessary."`
	Status statusCommand `cmd:"" group:"Nodes" help:"Show the state of the running node."`
	Peers  peersCommand  `cmd:"" group:"Nodes" help:"List the running node's peers."`
	Drain  drainCommand  `cmd:"" group:"Nodes" help:"Hand the running node's chunks to other nodes."`
	Devnet devnetCommand `cmd:"" group:"Nodes" help:"Run a network of node processes on loopback."`

	Network   networkCommand   `cmd:"" group:"Coordination" help:"Manage a network file, and survey or repair the network."`
	Publisher publisherCommand `cmd:"" group:"Coordination" help:"Issue and revoke publisher certificates."`
	Receipts  receiptsCommand  `cmd:"" group:"Coordination" help:"Export and verify storage receipts."`

	ShowConfig configCommand     `cmd:"" name:"config" help:"Print a command's effective settings and their sources."`
	Completion completionCommand `cmd:"" help:"Print a shell completion script."`
	Version    versionCommand    `cmd:"" help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(run(ctx, os.Args[1:], interruptibleWriter{ctx: ctx, output: os.Stdout}, interruptibleWriter{ctx: ctx, output: os.Stderr}))
}

// run executes one command and returns its exit code.
func run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	var grammar commandLine
	settings := new(settings)
	parser := kong.Must(&grammar,
		kong.Name("lumen"),
		kong.Description("Store and fetch files in a peer-to-peer network.\n\n"+
			"Every flag can also be set as a LUMEN_* variable or in the configuration file."),
		kong.Writers(stdout, stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.WithBeforeReset(rejectRepeatedFlags),
		kong.WithBeforeResolve(settings.load),
		kong.Resolvers(kong.ResolverFunc(settings.resolveFlag)),
		kong.NamedMapper("path", pathMapper{MapperFunc: decodePath, defaults: getDefaultPaths()}),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
	)
	if len(arguments) == 0 || arguments[0] == "help" {
		arguments = append(slices.Clone(arguments[min(1, len(arguments)):]), "--help")
	}
	if arguments[0] == "--version" {
		arguments = append([]string{"version"}, arguments[1:]...)
	}

	command, err := parser.Parse(arguments)
	c := &console{stdout: stdout, stderr: stderr, isJSON: grammar.JSON, isQuiet: grammar.Quiet}
	if err != nil {
		c.isJSON = c.isJSON || slices.Contains(arguments, "--json") || isTrue(os.Getenv("LUMEN_JSON"))
		return c.reportError(describeParseError(err))
	}
	reportError := c.reportError
	if isService(command) {
		reportError = func(err error) int { return c.reportServiceError(ctx, err) }
		signal.Ignore(syscall.SIGPIPE) // A service outlives the reader of its log.
		defer c.useServiceLog()(ctx)
	}
	command.BindTo(ctx, (*context.Context)(nil))
	if err = fetchNetworkURL(ctx, c, command); err == nil {
		err = command.Run(c, settings)
	}
	if err == nil {
		return 0
	}
	if ctx.Err() != nil {
		err = errInterrupted
	}
	return reportError(err)
}

func isService(command *kong.Context) bool {
	return slices.Contains([]string{"node", "gateway"}, command.Command())
}

func describeParseError(err error) error {
	command := "lumen"
	if parseErr, ok := errors.AsType[*kong.ParseError](err); ok && parseErr.Context != nil && parseErr.Context.Selected() != nil {
		command = parseErr.Context.Selected().FullPath()
	}
	return newUsageError("%w (see `%s --help`)", err, command)
}
