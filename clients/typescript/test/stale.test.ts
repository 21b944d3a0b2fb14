import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createBelayClient } from '../src/index.js'
import { block, cluster, hash, wireBlock } from './validator.js'

test('a wait is not ended by a call that is older than it', async (t) => {
  const wanted = { chainID: 901n, minLevel: 'cross-unsafe', block: block(7) } as const
  let late: Promise<{ status: string }> | undefined
  const { urls } = await cluster(t, () => {
    const status = late ? 'rolled-back' : 'live'
    late ??= belay.waitForLevel(wanted) // It begins while the first reply is on its way.
    return { result: [{ block: wireBlock(7), status }] }
  })
  const belay = createBelayClient(urls, { timeoutMs: 60_000 })
  assert.equal((await belay.waitForLevel(wanted)).status, 'live')
  assert.equal((await late!).status, 'rolled-back')
})

test('the time in which Belay names no block is not held against the node', async (t) => {
  let [misses, skippedMs] = [0, 0]
  const now = performance.now.bind(performance)
  t.mock.method(performance, 'now', () => now() + skippedMs)
  const { urls } = await cluster(t, ({ method }, socket) => {
    if (method === 'belay_node') return { result: { ready: true } }
    if (misses === 1) skippedMs = 65_000
    const result = { type: 'apply', block: wireBlock(2), parentHash: hash(1) }
    if (!socket) return { result: [result] }
    socket.send(JSON.stringify({ method: 'belay_subscription', params: { result } }))
  })
  const request = async ({ method }: { method: string }) => (method === 'eth_getLogs' ? [] : ++misses > 2 ? { timestamp: '0x1' } : null)
  const stop = new AbortController()
  const following = { chainID: 901n, minLevel: 'cross-unsafe', cursor: block(1), signal: stop.signal } as const
  await createBelayClient(urls).followLogs({ ...following, node: { request } as never, onEvent: () => stop.abort() })
  assert.equal(misses, 3)
})
