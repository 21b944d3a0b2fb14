name: scraped
duration: 1h
network: {chains: 2, block_time: 1s}
settlement: {block_time: 2s, batch_interval: 1h}
cluster: {voters: 3, entry_points: 1}
traffic: {messages_per_second: 40}
checks: {per_second: 20}
