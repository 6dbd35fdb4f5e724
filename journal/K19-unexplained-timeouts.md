# K19, K20, K22: downloads timed out with their holders up

- **Found by** the testbed: on 20,000 nodes, in `growth` on 2 cores, and in `hot-key-defaults`.
- **Cause.** Unknown. F54, F56, F60, K21 and K23 could each explain them, which nobody has shown.
- **State.** Open. Those scenarios have not been rerun since these fixes, and no deterministic test exists.
