# Timeouts and denials that stay

A write has to succeed with 5 voters, also just after their reboot, because they cannot tell a mass failure from a partition. Each case below
has two histories in which all running nodes have the same files and messages.

| ID | Harmless history | Harmful history | Decision |
|---|---|---|---|
| F57 | 4 voters reboot while a fifth is down | The 5 accept a write in a partition, 4 are restored, and the fifth stops | Absent keys time out |
| F65 | 4 voters drain while a fifth is down | The 4 are restored to before their drains, and accept a write with the fifth | Absent keys time out |
| K10 | 5 voters reboot | They accept a write, and are restored on rebooted machines | Not-found works, and can be false |
| K6 | A voter restarts while 4 are down; or it moves to their side | Both at once, with a copy | Not-found works, and can be false |

The records in `bugs/` have the full arguments. Majorities do not help: the writes of marks are no majorities, and making them so would refuse uploads after a loss of half of the voters.
Retiring a voter says nothing about marks for the same reason. Names and listings are majorities, and work in F57 and F65.

**F201** had a safe rule. The checkpoint's record of marks is valid whether or not there is a gap: the marks with its digest, and those recorded, include all that the node has stored. It now begins at
every start with another journal, and ends at 1,024 marks or with the seat. An ordinary restart begins none, since each sync writes the record again.

**F188** is that bound. A record without one would put a shard's marks into memory a second time, and a digest cannot show that one set contains another. Statements are not recorded either, since
each has up to 8 KiB. Both give timeouts until a repair.
