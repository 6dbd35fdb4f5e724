# How the testbed is built

## Problem

Every speed figure and every promise has to be measured on up to 20,000 node processes, on one
machine or a thousand, by a tool that operators can also run. A testbed can be wrong in two ways
that nobody notices: it makes the workload easier than stated, or its checker cannot fail.

## Decisions

**A trace between the scenario and the run.** A scenario and a seed expand to every node, file,
operation and fault. Each machine expands it alone (2.2 s for 20,000 nodes and 66,000 operations),
so nothing is distributed. The workload itself is under test: shares, round trips, the offered load,
and that no reader repeats a file or shares a link.

**A node's state is a function of the faults in force.** The alternative, commands such as "pause"
and "resume", breaks when churn, overload and a scripted fault overlap on one node. With a function,
resuming after a loss of power is only a replay of the fault list up to the present.

**Faults on signers, across machines.** Options:

| Option | Verdict |
|---|---|
| Each machine asks the network who holds the chunk | The selection would depend on the code under test. |
| Each machine looks at its own nodes' disks | It cannot pick 4 of 5 without knowing the others. |
| The uploader's runner pushes the signers to all | It needs acknowledgements and state on both sides to survive a restart. |
| Runners poll the uploader's runner every 50 ms | Chosen: no state, and a loss or a restart costs one poll. |

Signers stay down until the trial's download has ended. With a fixed duration a download could pass
by outlasting the fault.

**Comparing bytes, not hashing them.** File contents are an AES-CTR keystream, so any range is
checked as it arrives, in any order, with no buffer. It also finds gaps and writes at wrong offsets.

**Receipts are verified where the upload ran,** by a second implementation, and only the signers'
IDs are kept. At full scale the signatures alone would be tens of megabytes of results.

**The send ratio is an upper bound.** Splitting traffic by message class would trust the transport's
own counters. The emulator counts every IP byte, and all but five copies of the saved uploads is
charged to downloads.

**The order of popularity is conditioned.** With about 40 files and Zipf 0.9, the most popular file
takes a fifth of the downloads, so its size would set the load of a seed. The expansion searches for
an order whose weighted mean size is within 2% of the distribution's. Three seeds are tested to give
100 ± 12 downloads in progress.

## What failed, and wrong guesses

- **A setup without any rate limit taught the nodes gigabit uplinks,** which they carried into the
  workload. Delays were kept from the start for the same reason; uplinks had to be kept too. Seeders
  now have no limit and send all five copies themselves.
- **The setup was expected to be bound by bytes.** On 1,000 nodes, joining took 19 s at 23 cores, and
  most of a 3 GB catalog another 30 s, at up to 8 Gbit/s. The last few files then took over 90 s on an
  almost idle machine: uplink estimates that had collapsed under CPU contention did not recover. That
  was a fault of the transport, and the progress line now shows it.
- **The control for capability checks passed,** with no unadvertised message. Turning off the check
  in the transport changes nothing, because the layers above choose message types by the peer's
  record. The control now also makes every record claim the latest version.
- **The checker blamed the product for new readers that failed while every bootstrap peer was
  down.** Such a reader can reach nobody. It is excused now; running readers are not.
- **A destroyed disk that was also full** could not be initialized, and the node's exit counted as an
  error. An empty disk now has space until the node has started.
- **Host CPU below 85% does not mean that the host is harmless.** On a virtual machine with 26% steal
  time and other work beside it, the emulator's p99 lateness was 30 to 100 ms. A delay-based
  controller reads that as a queue: 100 Mbit/s holders estimated 0.4 to 3 Mbit/s, and downloads timed
  out. The report now warns above 10 ms.
- **`growth` ended before its drains did,** with 80 of 100 nodes drained, so nothing read their
  chunks back. Only a counter of drained nodes showed it. The last drain ends 40 s after the last
  one starts, and the scenario now runs that long.

## What it found in the product

- The collapse of the uplink estimate above showed as `lost_after_ack` in five scenarios, 1 to 19
  times each. With the transport fixed, the same seeds had none.
- A node with one damaged store marker could not start on a full disk. `stale-disk` found it because
  its faults overlap at random.
