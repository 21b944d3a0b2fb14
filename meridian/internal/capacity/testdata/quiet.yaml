name: quiet
network: {chains: 2}
cluster: {voters: 1}
checks: {mix: {real: 0.7, forged: 0.3}}
