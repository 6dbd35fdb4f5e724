# F95: a node renewed its UPnP mapping for its old LAN address

- **Found by** an independent tester (a model), on other testers' reports.
- **Symptom.** After DHCP had changed its address, it stayed on relays.
- **Cause.** The local address was recorded once, at discovery.
- **Fix.** Each request takes it from the route to the router. A lost mapping still waits for the renewal, up to 5 minutes.
- **Cost.** None.
- **Tests.** `TestUPnP`, whose discovery now has an outdated address.
