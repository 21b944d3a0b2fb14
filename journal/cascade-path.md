# The cascade's path

An announcement with `unsent` takes these steps, from the rewind until its chains are told.

| Step | Round trips | Syncs |
|---|---|---|
| The call | 0.5 | |
| A follower passes it to the leader | 0.5, or none | |
| The record is agreed, and applied | 1 | 1 |
| Its [seal](seal.md) is agreed | 1 | 1 |
| The read barrier | 1 | |
| The push | 0.5 | |
