package cluster

// A simulation is short, and its blocks are small. It would never save a checkpoint otherwise.
const checkpointEveryBytes = 8 << 10
