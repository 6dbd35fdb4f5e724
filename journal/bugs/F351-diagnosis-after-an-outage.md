# F351: a timeout denied that a bootstrap peer had answered

- **Found by** an independent tester (a model).
- **Symptom.** After a long outage, a client that had received data reported "no bootstrap peer of the network file has answered".
- **Cause.** The diagnosis used only the present membership state and peer count.
- **Fix.** After any completed handshake, the message is "all known peers have stopped answering".
- **Cost.** None.
- **Tests.** `TestTimeoutAfterOutageOmitsBootstrapPeersThatAnswered`.
