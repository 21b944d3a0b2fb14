import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createBelayClient, type HeadsUpdate } from '../src/index.js'
import { block, cluster, refuses, says, type Script, wireBlock } from './validator.js'

const bounded = { timeout: 60_000 }

function pushes(result: object): Script {
  return ({ method }, socket) => {
    if (method === 'belay_node') return { result: { ready: true } }
    socket!.send(JSON.stringify({ method: 'belay_subscription', params: { result } }))
  }
}

test('a stale update is passed on, and the next validator is followed', bounded, async (t) => {
  const stale = { chains: [], halts: [], notice: '0x0', stale: true }
  const fresh = { chains: [{ chainID: '0x385', heads: { 'cross-safe': wireBlock(7) } }], halts: [], notice: '0x2' }
  const { urls, validators } = await cluster(t, pushes(stale), pushes(stale), pushes(fresh))
  const [stop, got] = [new AbortController(), [] as HeadsUpdate[]]
  const onHeads = (update: HeadsUpdate) => got.push(update) && !update.stale && stop.abort()
  await createBelayClient(urls).followHeads({ chainID: 901n, onHeads, signal: stop.signal })
  assert.deepEqual(got.map((update) => update.chains[0]?.heads['cross-safe']), [undefined, block(7)])
  assert.deepEqual(validators[2].asked[0].params, ['heads', '0x385'])
})

test('following heads ends with the error if the chain is unknown, or the handler throws', bounded, async (t) => {
  const follow = async (script: Script) =>
    createBelayClient((await cluster(t, script)).urls).followHeads({ onHeads: () => Promise.reject(new Error('mine')) })
  await assert.rejects(follow(refuses(-320501)), { code: -320501 })
  await assert.rejects(follow(pushes({ chains: [], halts: [], notice: '0x0' })), { message: 'mine' })
})

test('a halt of a route leaves out only the messages on it', async (t) => {
  for (const [halt, halted] of [
    [{ from: '0x1', to: '0x9' }, [1n]],
    [{ from: '0x2' }, [2n]],
    [{ to: '0x9' }, [1n, 2n]],
    [{ from: '0x9' }, undefined],
    [{ from: '0x1', to: '0x2' }, undefined],
  ] as const) {
    const { urls } = await cluster(t, says({ notice: '0x0', sourcesNotice: '0x0', lastAnnouncement: '0x0', halts: [halt], rebuild: null }))
    const draft = { chainID: 9n, sources: [1n, 2n], notice: 0n, onBranch: () => true }
    const decision = await createBelayClient(urls, { timeoutMs: bounded.timeout }).beforeSeal(draft)
    assert.deepEqual(decision.action === 'leave-out' ? decision.halted : decision.action, halted ?? 'seal')
  }
})

test('the quantities of routes are bigints', async (t) => {
  const { urls } = await cluster(t, says([{ from: '0x385', minLevel: 'cross-safe', exposed: '0x3' }]))
  const routes = await createBelayClient(urls, { timeoutMs: bounded.timeout }).getRoutes()
  assert.deepEqual(routes, [{ from: 901n, minLevel: 'cross-safe', exposed: 3n }])
})

test('the last known state is marked as stale, and names the halt of a trouble', async (t) => {
  const { urls } = await cluster(t, says({ stale: true, status: { diagnosis: [{ kind: 'halted', haltNumber: '0x7' }] } }))
  const known = await createBelayClient(urls, { timeoutMs: bounded.timeout }).getLastKnown()
  assert.deepEqual(known, { stale: true, status: { diagnosis: [{ kind: 'halted', haltNumber: 7n }] } })
})
