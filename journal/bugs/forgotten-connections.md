# The Go client tried each forgotten connection in turn

**Who found it.** A model that was testing the clients, at 12f1ce31.

**How it showed.** A client had 100 idle connections to each validator, and a NAT silently forgot them. `FollowRebuilds` told of a rebuild after 89 s, and `BeforeSeal` had no answer for as long.

**The cause.** A timeout discarded only its own connection, and the next call took the next dead one.

**The cure.** When a request gets no byte in time, the pool no longer uses a connection that has shown no life since it was sent. In the same case, the rebuild was told after 5.7 s, and `BeforeSeal` had an answer after 3.9 s.

**Tests.** `TestOneTimeoutIsEnoughToLeaveConnectionsThatANATHasForgotten`.

**Cost.** After a validator's pause, the client dials it anew.

**Not chosen.** To close every connection, or to begin a new generation. An overloaded validator would then get new handshakes in place of connections that were answering.
