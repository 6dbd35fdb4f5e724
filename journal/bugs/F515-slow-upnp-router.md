# F515: a slow UPnP router gave no mapping

- **Symptom.** A router that took 2 s for each action gave no mapping, and kept one for each of the 5 ports that were tried.
- **Cause.** Two actions shared a timeout of 3 s, and a timeout led to the next port although the router had applied the request.
- **Fix.** Each action gets the 30 s that the standard allows, and a timeout leads to no other port. `Close` waits at most 8 s.
- **Test.** `TestSlowRouterGetsOneMapping`. Behind kernel NAT with a mock router that takes 2 s, the node is directly reachable, and leaves no mapping.
