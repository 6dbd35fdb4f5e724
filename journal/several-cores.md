# One process on several cores

## Problem

No process moved more than about 4.5 Gbit/s, on any number of cores. One goroutine received, decrypted, hashed and scheduled. A holder built,
encrypted and wrote every packet under the endpoint's mutex, and its logic cost more than AES. A prototype with a second goroutine had gained nothing,
because of a further limit that nobody had identified.

Figures are from `bench/throughput` on a virtual AMD EPYC (family 26), whose other cores were busy. Runs differ by up to 20%, and each pair was
timed alternately. s/GB is CPU seconds per 10^9 bytes.

## The unidentified limit (F660)

With the first two changes below, a holder still sent 4.0 Gbit/s on 1.3 of its 3 cores. A trace showed 6 MB queued behind a pacer at exactly 3.9,
then 4.2 Gbit/s. `MeasurePath` sends at most 384 packets and counts at least 1 ms, so it cannot report more than 3.87 Gbit/s. That became the nominal rate,
which is a ceiling whenever several sessions share the uplink, and which rises by 8% a second. A nominal rate above 1.2 Gbit/s now counts as a lower bound.

Profiles could not show this: a paced sender looks idle. We first suspected locks and the readers' windows.

## What each change gains

In the order in which they were made, each against the previous row.

| Change | Case | Before | After |
|---|---|---|---|
| One record for each run of packets | Holder, 1 core; s/GB | 2.15, 2.12 | 1.59, 1.73 |
| Receivers that take turns at the socket; sealing outside the mutex | `cat`, 4 cores; Gbit/s | 4.8, 5.1 | 5.7, 6.5 |
| | Holder, 3 cores | 3.6, 3.8 | 4.1, 3.9 |
| The nominal rate as a lower bound | Holder, 3 cores | 4.1, 3.9 | 9.7 |
| Merging the packets of a train, and one writer for each output file (not timed apart) | `get`, 4 cores; s/GB | 3.22, 3.12 | 2.79, 2.87 |
| Whole segments delivered from the socket's buffer | Not timed alone. The copy was 5% of the profile. | | |
| CIRCL's X25519 | Handshakes a second, 1 core | 1,780, 2,050 | 2,670, 2,880 |
| Key exchanges on their own goroutines | The same, 3 cores | 2,760, 2,620 | 5,850, 6,000 |
| Reading a whole backlog, and joining its datagrams | `get` without offloads; Gbit/s | 2.1, 1.8 | 4.7, 4.8 |
| One receiver runs all ready passes | `get` that discards its output; Gbit/s | 6.3, 6.6, 6.5 | 6.7, 6.7, 7.3 |
| One callback for the segments of a read (not timed alternately) | The same | 6.7, 6.7, 7.3 | 8.4, 8.9, 8.5 |
| | `get` | 8.2, 7.6, 6.4 | 7.3, 7.8, 7.0 |

A run ends wherever a single packet would have caused a decision, so slow links should see the same packets. Over the 96 steady-state paths of the
sweep, the mean efficiency was 0.959 before and 0.958 after, and the mean send ratio 1.089 and 1.090. One run each.

## Designs not chosen

| Design | Why not |
|---|---|
| Fork and join inside one receiving goroutine | By the profile, 1.0 of 2.7 s/GB would have stayed serial, which allows about 6 Gbit/s. Not built. |
| A goroutine for each stage | Every byte would cross three cores' caches. With receivers that take turns, it stays on one. Not built. |
| Sessions divided among several endpoints | The uplink's estimate and its scheduler are common to all sessions, and a long download has few. Not built. |
| Decrypting into the chunk's buffer | A canceled or hedged request would have to prove that it has stopped writing, and an unverified block could overwrite a verified one. The copy costs about 0.2 s/GB. |
| Each receiver waits for its turn and runs its own pass | It was the first version. A woken goroutine waits on its waker's core until another steals it, so a gateway's passes were queued although they ran only 55% of the time. |
| Twice as many receivers as cores, to cover waits for locks | `get` 8.0, 7.8, 8.4 against 7.5, 8.0, 8.6 Gbit/s. |
| At least 1 ms between ACKs | `get` 7.5, 8.0, 8.6 against 6.4, 8.6, 9.5; a holder 10.1, 12.2, 11.6 against 10.5, 11.1, 11.4. Within the noise. |
| AES-GCM with VAES | Go's uses 128-bit instructions, and takes 0.4 s/GB on each side. We found no maintained library, and do not write our own cipher. |

## Result

A file of 1.5 GB, three runs each, alternately. Gbit/s, except for handshakes a second.

| Case | a5fea08 | deb4140b | Goal | Roofline; TCP with TLS; quic-go |
|---|---|---|---|---|
| `get`, 4 cores | 4.2, 3.9, 4.4 | 7.1, 6.6, 7.4 | 12 | Writing the file alone: 11.9, 12.1, 10.7 |
| `get` without offloads | 2.0, 1.7, 1.9 | 4.3, 4.0, 4.3 | | |
| `cat` into a pipe, 1 core | 3.6, 3.2, 3.6 | 3.7, 3.5, 3.4 | | 7.4; 6.3; 2.3 |
| Holder, 1 core | 3.4, 3.6, 3.5 | 4.9, 5.4, 5.1 | 5.5 | 6.4; 6.1; 2.4 |
| Holder, 3 cores | 3.3, 3.1, 3.1 | 8.1, 7.3, 7.2; three minutes later 9.7, 11.8, 10.6 | 12 | |
| Handshakes, 1 core | 1,730, 1,760, 1,770 | 2,690, 2,710, 2,650 | 1,500 | |
| Handshakes, 3 cores | 1,810, 1,770, 1,890 | 5,360, 5,910, 5,730 | 4,500 | |

On a machine that ran nothing else, with 2 GB and the earlier commit a98c7cc3, `get` had 7.6, 3.5, 9.0 against 4.2, 2.0, 4.5; a holder on one core
5.5, 6.1, 6.0 against 3.9, 3.8, 4.1; and on three 4.2, 11.8, 11.1 against 4.1, 3.8, 4.0.

## The downloader's event queue

In a trace of a gateway with 2,000 clients, the 4 receivers spent 1.4 of their 4 seconds a second waiting for the downloader's lock, or for a core after it, although it was held under half of the time.
A range took it six times, three of them inside the transport's serial pass. Now no callback waits: it posts its event, and whoever holds the lock runs it. Blocks are
reserved under a mutex of their own chunk, since the header tells a callback where they belong.

On an idle machine, alternately. The commit before is f2365b0d, and the later one also has half an hour of unrelated changes.

| Case | Before | After |
|---|---|---|
| `get`, 4 cores; Gbit/s | 7.9, 7.5, 7.4 | 9.8, 11.3, 10.0 |
| `get` at 50 ms and 3% loss | 3.7, 4.5, 3.8 | 3.9, 3.0, 4.8 |
| Gateway, `mixed-2000` | 7.8, 6.4, 5.6 | 9.4, 9.0, 8.2 |
| `fast-2000` | 4.1, 6.4, 6.6 | 7.5, 8.1, 8.1 |
| `ranges`, 1,000 a second | 7.7, 7.3, 7.3 | 9.8, 9.7, 9.2 |

| What failed | Why |
|---|---|
| Flat combining, where callers wait for their events | The wait only moves from the pass to the receivers. |
| A queue of 64 events | Streams get their turns in bursts, which filled it, and a receiver then waited a quarter of its time as before: 4.8, 4.7 Gbit/s on a busy machine, against 5.4, 5.7 with 1,024. |

## What is left

- `get` on one core, with its output discarded, takes 1.1 to 1.2 s/GB, which is the roofline. On four it takes about 2 s/GB, for wakeups and for state that moves between caches.
- A file takes one write at a time. On tmpfs ours cost 0.8 to 0.9 s/GB, mostly to allocate pages, which allows about 9.5 Gbit/s. Six chunks were waiting for the writer on average.
- At 50 ms and 3% loss, `get` uses under 2 cores. Samples showed one or two holders at the window's limit of 16 MiB, each sending about 1 Gbit/s, while others had nothing to send. That was not followed up.
- `cat` on one core gained nothing. A third of its CPU time in this benchmark is the pipe.
- Under a hypervisor that withheld CPU time, one run of a holder fell from 11 to 4.2 Gbit/s, and one of `get` from 9 to 3.5. The cause was not traced.
