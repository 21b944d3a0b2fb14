# The target on separate machines

## The questions

On one machine of 32 cores, the simulator takes 12 of its 14 cores at `target.yaml`, and needs several times that after a deep rollback. No whole run has been valid, so none shows what Belay alone would do.

1. Do three validators keep up, through rollbacks and a lost leader, once the simulator has cores to spare?
2. Does capacity grow with six?

The smallest cluster for the first is seven machines of 8 cores: three validators, three for the chains and their agents, and one for the entry points. The second takes three more.

One machine cannot offer the load through faults either, so there is a third question, for eight machines. The entry points need two for JSON.

3. Are the promises kept at the target while validators, agents and nodes fail, on the stream and on JSON?
