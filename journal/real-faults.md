# Real faults, without root

**The problem.** A partition must cut *all* of a node's traffic, etcd's included, and silently: a refused connection is
an easier fault than one that hangs. A slow link must delay packets on a kernel with no netem and no NFQUEUE. And
`faults.yaml` does both at peak load, so healthy links must cost nothing.

## The network

| Option | Outcome |
|---|---|
| A TCP proxy on each link | Not built. Every byte of peak load would cross user space, and the proxy acknowledges what it drops, which hides TCP's backoff. |
| A bridge and nftables | Not built. It cuts well, but delay needs a second mechanism: NFQUEUE is not in this kernel. |
| **A router with policy rules, and one TUN device** | Chosen. Each node has a network namespace and a veth to the runner's. A cut is a `blackhole` rule for a pair of addresses. A slow link is a rule that sends one host's packets through the TUN, where the runner holds them. One netlink library does both. |

One TCP stream of 16 MiB, five runs on a shared 32-core machine (`go test -v -run Streams ./meridian/internal/fault`):

| Path | Best | Worst |
|---|---|---|
| In the kernel | 47 ms | 87 ms |
| Through the delay line, 1 ms | 110 ms | 182 ms |
| Through the delay line, 20 ms | 0.91 s | 1.64 s |

At 20 ms TCP's window is the likely limit, since the line itself moves 90 MB/s or more. A probe over a 150 ms link took
155 ms in the middle of `faults.yaml`, where the whole simulator averaged 3.0 cores. The tests pass as the user `nobody`.

The hosts first had addresses in a private range. That was a mistake: `belay doctor`, given such a validator's file from
outside the namespace, dialled those addresses on the machine's real network. They are now in 127.77/16, which the namespaces
route with `route_localnet`, and which leads nowhere outside.

## Processes

A child inherits its network namespace and its CPUs from the *thread* that forks it, and `Pdeathsig` fires when that
thread ends, not the process. So each child has a locked thread for life. That places it with no wrapper program, and kills
it, even if it is stopped, when the runner gets SIGKILL.

Asking the kernel for a free port would not do: a killed validator's ports stay closed for seconds, and any outgoing
connection may take one. Ports come from below the ephemeral range, in blocks that a run owns by listening on the first.

## Disks

An old disk is a copy made while the validator runs, 30 s before the kill. The log index is only appended to, so its
files are hard-linked, and cut back to their old lengths on restoring. At peak, a kill with an old disk was done
0.3 s after it was due in one run, and 0.7 s in another.

Damage at uniform offsets would mostly hit the unused end of etcd's preallocated log. So offsets are drawn from ever
shorter prefixes of each file.

## Chaos

`meridian chaos` takes disks from only a minority of the voters in a whole run. Spacing losses by the 15 s that rejoining
may take would be wrong: overlapping faults can hold a rejoin up for longer, and a second loss could then destroy the last
copy of a write, which no promise covers.

## A fix that was taken back

The first run of `faults.yaml` broke no promise, but offered only 97.87% of its messages in time. After a deep rewind a
sequencer checked each rebuilt block in turn, and new blocks came up to 6.5 s late. Letting overdue blocks consume nothing
would have made runs valid by lightening the very cascade that is measured, so that change was reverted.
