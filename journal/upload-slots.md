# Slow writers

**Problem.** A holder had 12 buffers of 4 MiB and a fixed body timeout of 100 s. Sixty slow writers held every buffer,
and no writer below 0.35 Mbit/s could finish. A timeout based on progress fixes the second fault and worsens the first.

| Option | Outcome |
|---|---|
| Abort the slowest upload when full | Slow writers never finish on a busy node |
| Write bodies to disk as they arrive | Needs a streaming transport API, and forwarding reads the buffer |
| Classify every upload by rate | On a slow downlink all are slow, and would be aborted for nothing |
| **A second pool, filled only when the first is full** | Chosen. It doubles the worst-case memory, to 96 MiB |

Only the chosen option was built. In virtual time, with 5 nodes (`go test ./internal/node -v -run 'SlowWritersDo|LowestRate'`),
a 4 MiB save takes 2.1 s beside 60 writers at 128 kbit/s, and one such writer alone finishes in 275 s. Its link needs 262 s.
