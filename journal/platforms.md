# Platforms other than 64-bit Linux

Volunteers run Windows and small ARM boards, but CI only cross-compiles for them, and it checks the Debian package
without systemd. These checks were made once, at 345d800.

| Platform | Check | Result |
|---|---|---|
| systemd: Debian 12 in an emulated machine | Install; start without a network file; both services; status, metrics, `cat` and the gateway; SIGKILL; upgrade; stop; a second disk; drain; purge | All work under the units' sandbox. Following the steps for a second disk started a new, empty node, so they now copy the data, which keeps its identity and chunks. |
| 32 bits: `GOARCH=386 go test ./...` | Every test | All pass. |
| `arm64` and `armv7` under `qemu-user` | A node in a network of `amd64` nodes; `put` and `get` | Right bytes. |
| Windows, under Wine 8 | 10 nodes; `put`, `get`, `cat`, `ls` and `check` of a file and a tree | Right bytes, and the same CID as on Linux. |
| The same | The tests of `internal/`, without `lab` and `control` | One fault, below. |
| Chromium | Three seeks in a 240 MB video from the gateway, on loopback | 38 to 175 ms each, by range requests. |

## The fault

bbolt panics on a damaged freelist, and leaves the file mapped. A mapped file cannot be deleted, so a node with such a
`providers.db` failed at every start. Renaming only when the deletion fails did not help: Wine reports success and keeps
the file. It is now renamed first. On Windows that leaves `providers.db.corrupt` outside the quota.

## What Wine did not show

- It has no Unix sockets, so the control socket, and with it `status`, `drain` and the readiness of `devnet`, did not run.
- Go needed three stand-ins: a `ProcessPrng` library, ignoring the failure of `SIO_UDP_NETRESET`, and its own fallback for
  deleting files. So this was not the released binary.
- The first test of `store` timed out, so the others did not run, and the NAT-PMP test got no answer from its mock. We traced
  neither. One gateway test uses a file name that Windows forbids. Two `provider` tests cannot remove or replace the mapped file.
- Its speed says nothing about Windows, and neither does its `fsync`.
