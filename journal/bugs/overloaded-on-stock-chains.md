# At peak on stock chains, a rollback can cause `overloaded`

**Open.** It has no test.

**Who found it.** A model, while timing `stock-peak.yaml --agents` for 60 s, with 3 cores a validator.

**How it showed.** Some 110 to 160 checks broke `no-retry-for-a-spare-node`. In the two runs whose first violation was printed, they got `retry/overloaded` at 51.5 s, just after a rollback's notice.
It showed in one run of three at cf3234a8, and in two of six since. One of those had a quiet host. It showed in none of three at 12f1ce31. No answer was wrong.

**The cause** was not traced. Checks are held for over a second while the rollback is proved, and are all decided again at its notice. Probably a stream is then far enough behind to shed a frame.
