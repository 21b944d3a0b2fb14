import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createPublicClient, http } from 'viem'
import { type BlockEvent, createBelayClient, type LogsEvent } from '../src/index.js'
import { block, cluster, hash, refuses, type Script, validator, wireBlock } from './validator.js'

const bounded = { timeout: 60_000 }
const query = { chainID: 901n, minLevel: 'cross-unsafe', cursor: block(1) } as const
const apply = (n: number) => ({ type: 'apply', block: wireBlock(n), parentHash: hash(n - 1) })
const rival = { type: 'apply', block: { number: '0x2', hash: hash(22) }, parentHash: hash(1) }
const undo = { type: 'undo', to: wireBlock(1), notice: '0x7' }
const inWords = (event: BlockEvent) => `${event.type} ${BigInt(event.cursor.hash)}`

/** Gives the events for a cursor's hash, by either method. `pages` unset makes belay_blocks say retry. */
function streams(eventsAfter: (hash: number) => object[], { pages = true, hangsUp = false } = {}): Script {
  return ({ method, params }, socket) => {
    if (method === 'belay_node') return { result: { ready: true } }
    const events = eventsAfter(Number(params.at(-1).after.hash))
    if (!socket) return pages ? { result: events } : { error: { code: -321401, message: 'retry' } }
    for (const result of events) socket.send(JSON.stringify({ method: 'belay_subscription', params: { result } }))
    if (hangsUp) socket.close()
  }
}

async function follow(urls: string[], count: number, cursor: unknown = query.cursor) {
  const [stop, got] = [new AbortController(), [] as BlockEvent[]]
  const onEvent = (event: BlockEvent) => got.push(event) === count && stop.abort()
  await createBelayClient(urls).followBlocks({ ...query, cursor: cursor as never, onEvent, signal: stop.signal })
  return got
}

test('a stream of blocks goes on from its cursor at the next validator, and a gap is not passed on', bounded, async (t) => {
  const dies = streams((after) => (after === 1 ? [apply(2)] : []), { pages: false, hangsUp: true })
  const skips = streams(() => [apply(4)], { pages: false })
  const sound = streams((after) => (after === 2 ? [undo, rival] : []), { pages: false })
  const got = await follow((await cluster(t, dies, skips, sound)).urls, 3, { number: '1', hash: hash(1) })
  assert.deepEqual(got.map(inWords), ['apply 2', 'undo 1', 'apply 22'])
  assert.deepEqual(got[1], { type: 'undo', to: block(1), notice: 7n, cursor: block(1) })
})

test('a validator that sends no blocks is left for one that has some', bounded, async (t) => {
  const { urls } = await cluster(t, streams(() => [], { pages: false }), streams((after) => (after === 1 ? [apply(2)] : [])))
  assert.deepEqual((await follow(urls, 1)).map(inWords), ['apply 2'])
})

test('a validator from before the stream is passed over, unless all are', bounded, async (t) => {
  const old: Script = ({ method }) => ({ error: { code: method === 'belay_subscribe' ? -32602 : -32601, message: 'no' } })
  const { urls } = await cluster(t, old, old, streams((after) => (after === 1 ? [apply(2)] : [])))
  assert.deepEqual((await follow(urls, 1)).map(inWords), ['apply 2'])
  await assert.rejects(follow(urls.slice(0, 2), 1), { code: -32601 })
})

test('more events than may wait for the handler all come, once each', bounded, async (t) => {
  const { urls } = await cluster(t, streams((after) => Array.from({ length: 3001 - after }, (_, k) => apply(after + 1 + k))))
  assert.deepEqual((await follow(urls, 3000)).map((event) => Number(event.cursor.number)), Array.from({ length: 3000 }, (_, k) => k + 2))
})

test('following blocks ends with the error if the cursor has no place, or the handler throws', bounded, async (t) => {
  await assert.rejects(follow((await cluster(t, refuses(-32010))).urls, 1), { code: -32010 })
  const { urls } = await cluster(t, streams(() => [apply(2)]))
  await assert.rejects(follow(urls, 1, 5n), /give a cursor/)
  await assert.rejects(createBelayClient(urls).followBlocks({ ...query, onEvent: () => Promise.reject(new Error('mine')) }), { message: 'mine' })
})

test('logs wait for a node that lacks a block, and go on with its rival', bounded, async (t) => {
  let replaced = false
  const { urls } = await cluster(t, streams((after) => (after !== 1 ? [] : replaced ? [rival, undo] : [apply(2)])))
  const node = await validator(t, ({ method, params }) => {
    if (method === 'eth_getLogs') return { result: params[0].blockHash === hash(22) ? [{ blockHash: hash(22), logIndex: '0x3' }] : [] }
    replaced = true
    return { result: params[0] === hash(22) ? { timestamp: '0x10' } : null }
  })
  const [stop, got, address] = [new AbortController(), [] as LogsEvent[], `0x${'11'.repeat(20)}` as const]
  const onEvent = (event: LogsEvent) => got.push(event) === 2 && stop.abort()
  const following = { ...query, node: createPublicClient({ transport: http(node.url) }), address, topics: [hash(9)], onEvent, signal: stop.signal }
  await createBelayClient(urls).followLogs(following)
  assert.deepEqual(got.map(inWords), ['apply 22', 'undo 1'])
  assert.deepEqual(got[0].type === 'apply' && [got[0].timestamp, got[0].logs.map((log) => log.logIndex)], [16n, [3]])
  assert.deepEqual(node.asked.at(-1)!.params, [{ blockHash: hash(22), address, topics: [hash(9)] }])
})
