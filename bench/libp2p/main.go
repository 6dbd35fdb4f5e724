// Command libp2p replays a testbed scenario on go-libp2p's Kademlia DHT with Bitswap, over QUIC
// on the emulated links, and prints the testbed's metrics as JSON. README.md in the parent
// directory lists how the replay differs from Lumen's.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lumen-archive/lumen/internal/lab/scenario"
)

// settings are the choices that differ between the default and the tuned runs. The defaults are Kubo's.
type settings struct {
	Accelerated    bool          `help:"Give running readers the accelerated DHT client, which crawls the whole network."`
	SearchDelay    time.Duration `default:"1s"     help:"How long Bitswap waits for connected peers before it asks the DHT."`
	MaxConnections int           `default:"96"     help:"High watermark of the connection manager; the low one is a third of it."`
	WorkerCount    int           `default:"8"      help:"Bitswap's concurrent sends and concurrent provider searches."`
	BlockSize      int           `default:"262144" help:"Bytes per block."`
	PieceSize      int           `help:"Bytes per piece, each with its own holders, provider records and Bitswap session; 0 keeps a file whole."`
	RentedHolders  int           `default:"3"      help:"How many of the five holders of a piece are rented nodes."`
	ReadersServe   bool          `default:"true"   help:"Running readers serve and announce what they fetched." negatable:""`
}

type commandLine struct {
	Scenario string   `arg:""      help:"Scenario file." type:"existingfile"`
	Seed     uint64   `default:"1" help:"Seed of the trace."`
	Set      []string `help:"Override a scenario field, as KEY=VALUE." sep:"none"`
	Settings settings `embed:""`
}

func main() {
	var command commandLine
	parsed := kong.Parse(&command, kong.Description("Replay a testbed scenario on go-libp2p's DHT with Bitswap."))
	parsed.FatalIfErrorf(command.run())
}

// run leaves the nodes running: the process exits next, and closing them in order takes long.
func (c commandLine) run() error {
	if s := c.Settings; s.BlockSize <= 0 || s.PieceSize < 0 || s.PieceSize%s.BlockSize != 0 {
		return fmt.Errorf("--piece-size %d is not a multiple of a positive --block-size %d", s.PieceSize, s.BlockSize)
	}
	loaded, err := scenario.Load(c.Scenario, c.Set)
	if err != nil {
		return err
	}
	workload, err := loaded.Expand(c.Seed)
	if err != nil {
		return err
	}
	ctx := context.Background()
	network, err := startCluster(ctx, workload, c.Settings)
	if err != nil {
		return err
	}
	result, err := replayTrace(ctx, network)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
