import assert from 'node:assert/strict'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { Cluster } from '../src/cluster.js'
import { createBelayClient, type HeadsUpdate } from '../src/index.js'
import { cluster, type Script, wireBlock } from './validator.js'

const bounded = { timeout: 60_000 }
const retry = { error: { code: -321401, message: 'retry' } }
const heads = (safe: object | null) => ({ chains: [{ chainID: '0x1', heads: { 'cross-safe': safe } }], halts: [{ number: '0x1' }], notice: '0x2' })

/** A validator with one state. Unless it has sockets to spare, it refuses subscriptions. */
function showing(result: object, sockets = true): Script {
  return ({ method, params }, socket) => {
    if (method === 'belay_node') return { result: { ready: true } }
    if (method === 'belay_status') return 'stale' in result ? retry : { result }
    if (method === 'belay_notices') return { result: ['0x1', '0x2'].map((number) => ({ number, chains: [{ chainID: number }] })).slice(Number(params[0])) }
    if (!sockets) return retry
    socket!.send(JSON.stringify({ method: 'belay_subscription', params: { result } }))
  }
}

/** Follows heads until an update has some quality. */
async function awaitHeads(urls: string[], signal: AbortSignal, is: (update: HeadsUpdate) => unknown) {
  const stop = new AbortController()
  let found: HeadsUpdate | undefined
  const onHeads = (update: HeadsUpdate) => is(update) && ((found = update), stop.abort())
  await createBelayClient(urls).followHeads({ onHeads, signal: AbortSignal.any([stop.signal, signal]) })
  return found
}

test('followers that cannot subscribe still get notices and heads', bounded, async (t) => {
  const { urls } = await cluster(t, showing(heads(wireBlock(7)), false))
  const [stop, got] = [new AbortController(), [] as unknown[]]
  await createBelayClient(urls).followNotices({
    after: 0n,
    chainID: 1n,
    onNotice: ({ number, chains }) => got.push([number, chains?.length]) === 2 && stop.abort(),
    signal: AbortSignal.any([stop.signal, t.signal]),
  })
  assert.deepEqual(got, [[1n, 1], [2n, 0]])
  assert.equal((await awaitHeads(urls, t.signal, () => true))?.notice, 2n)
})

test('followHeads leaves a validator that cannot vouch', bounded, async (t) => {
  const { urls } = await cluster(t, showing(heads(null)), showing(heads(null)), showing(heads(wireBlock(7))))
  assert.ok(await awaitHeads(urls, t.signal, (update) => update.chains[0].heads['cross-safe']))
})

test('a stale update keeps the chains, the halts and the notice', bounded, async (t) => {
  const { urls, validators } = await cluster(t, showing(heads(wireBlock(7))), showing({ chains: [], halts: [], notice: '0x0', stale: true }))
  let fresh = false
  const update = await awaitHeads(urls, t.signal, ({ stale }) => (stale ? fresh : ((fresh = true), validators[0].stop())))
  assert.deepEqual([update?.chains[0].heads['cross-safe'], update?.halts.length, update?.notice], [null, 1, 2n])
})

test('a client with one URL connects anew when its validator is unsure', bounded, async (t) => {
  // fetch keeps two connections for calls that come one after another, and the balancer gives both to the unsure one.
  const ports: unknown[] = []
  const { urls } = await cluster(t, ({ port }) => {
    if (!ports.includes(port)) ports.push(port)
    return ports.indexOf(port) < 2 ? retry : { result: heads(null) }
  })
  const belay = createBelayClient(urls)
  while (!(await belay.getStatus().catch(() => undefined))) await sleep(50, undefined, { signal: t.signal })
  assert.ok(ports.length > 2)
})

test('a dead validator is not asked in place of a slow one', bounded, async (t) => {
  const [dead, slow] = ['http://127.0.0.1:1', 'http://127.0.0.1:2']
  const asked: string[] = []
  t.mock.method(globalThis, 'fetch', async (url: string) => {
    asked.push(url)
    if (url === dead) throw new TypeError('fetch failed')
    return Response.json({ result: { verdict: 'valid' } })
  })
  const validators = new Cluster([dead, slow])
  await validators.race('belay_check', [])
  assert.deepEqual(asked.splice(0), [dead, slow])

  for (const v of validators.validators) v.distrustedUntilMs = Infinity
  t.mock.method(validators.retries, 'allows', () => false)
  assert.deepEqual((await validators.race('belay_check', [])).result, { verdict: 'valid' })
  assert.deepEqual(asked, [slow])
})

test('a key in a URL is refused at once, and is not shown', () => {
  assert.throws(
    () => createBelayClient(['https://:s3cr3t@127.0.0.1:1']),
    (error: Error) => error.message.includes('`key`') && !error.message.includes('s3cr3t'),
  )
})
