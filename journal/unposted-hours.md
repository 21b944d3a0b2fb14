# Hours of unposted blocks

The aim is 120 chains with 12 hours of unposted blocks, and then a rollback of all those hours on one. That is 2.6 million blocks, and if the chains consume from each other, all of them fall.
