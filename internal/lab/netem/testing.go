package netem

// Tester is the part of testing.TB that TestNetwork uses.
type Tester interface {
	Cleanup(func())
	Fatal(arguments ...any)
}

// TestNetwork is an in-memory Network whose errors fail a test.
type TestNetwork struct {
	*Network
	tester Tester
}

// NewTestNetwork returns an in-memory network that closes when the test ends. With
// testing/synctest, call it inside the bubble.
func NewTestNetwork(tester Tester) *TestNetwork {
	network, err := NewNetwork(Config{})
	if err != nil {
		tester.Fatal(err)
	}
	tester.Cleanup(func() { _ = network.Close() }) // cannot fail without a socket
	return &TestNetwork{Network: network, tester: tester}
}

// MustAddHost is AddHost that fails the test on an error.
func (n *TestNetwork) MustAddHost(config HostConfig) *Host {
	host, err := n.AddHost(config)
	if err != nil {
		n.tester.Fatal(err)
	}
	return host
}
