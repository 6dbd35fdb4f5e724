# A monthly budget, and a survey of the network

**Budget.** Volunteers have monthly limits, and a node had only rate caps.

| Option | Outcome |
|---|---|
| Stop when the budget is spent | Its replicas vanish, and most budgets would run out in the same week |
| One constant rate | 500 GB gives 190 kB/s, which slows every reader of a node that is mostly idle |
| **Credit that accrues evenly, spent over 5 minutes** | Chosen. An idle node is in effect uncapped, and a saturated one settles at the accrual rate |

A saturated node uses 98 to 100% of its budget in `TestSaturatedNodeSpendsItsBudgetEvenlyAcrossRestarts`, a model in
steps of a minute. Uploads stop first, because other nodes can take a new chunk, but only 4 others can serve an old one.

**Survey.** Routing tables list neither nodes behind NAT nor, beyond 34,000 nodes, all others, so the survey uses lookups.
Chunks are drawn from provider tables, because a sample of replicas can never contain a lost chunk.

**Wrong guess.** One lookup estimates the size without bias as 19 nodes within the distance of the 20th. Pooling 16 such
lookups gave a mean of 19,398 for 20,000 nodes. A pooled estimate has to count the 20th nodes too.
