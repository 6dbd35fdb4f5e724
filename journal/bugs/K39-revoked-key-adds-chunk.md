# K39: A revoked key with a modified node can add a chunk (narrowed, open)

- **Found by** a review of the code (a model).
- **Symptom.** While the voters lacked a read quorum, a sender's claim to be a holder admitted a revoked key's new chunk.
- **Cause.** Only a quorum's denial outweighed that claim. A block as proof would add nothing: the `STORE` has every block.
- **Fix.** Without a quorum, the denial of any voter that has caught up makes the receiver reject the chunk as busy, unless another has the mark.
- **Remaining.** If no voter answers, or a `network repair` is pending, the claim still suffices: a new chunk and a saved one then look the same, and a refusal would stop the repair of a revoked publisher's whole archive. A mark collision also passes, because marks store 44 bits and are the only evidence for a chunk that is restored from parity.
- **Cost.** The repair of such a chunk waits while every voter that answers has missed its mark.
- **Tests.** `TestNewChunkOfARevokedPublisherIsRefusedWithMostVotersDown`; `TestNewChunkOfARevokedPublisherIsRefusedWithAllVotersDown` is expected to fail.
