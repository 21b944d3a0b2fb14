import assert from 'node:assert/strict'
import { test } from 'node:test'
import { toHex } from 'viem'
import { createBelayClient, SentBlocks } from '../src/index.js'
import { block, cluster, refuses, type Request, type Script, silent, wireBlock } from './validator.js'

const patient = { timeoutMs: 60_000 }
const rewind = (n = 9, signal = new AbortController().signal) => ({ chainID: 1n, first: block(8), last: block(n), signal })
const numbers = (asked: Request[]) => asked.filter((r) => r.method === 'belay_announceRewind').map((r) => Number(r.params[3].number))

/** Takes each number once, as a validator does. `first` may answer an announcement in its place. */
function numbering(state: { last: number }, first?: Script): Script {
  return (request) => {
    if (request.method === 'belay_gate') return { result: { lastAnnouncement: toHex(state.last) } }
    const early = first?.(request)
    if (early) return early
    const number = Number(request.params[3].number)
    const outcome = number > state.last ? 'rolled-back' : 'passed'
    state.last = Math.max(state.last, number)
    return { result: { outcome, lastAnnouncement: toHex(state.last) } }
  }
}

test('announcements are numbered across a restart, a late call and a restore', async (t) => {
  const state = { last: 4 }
  const { urls, validators } = await cluster(t, numbering(state))
  const belay = createBelayClient(urls, patient)
  assert.deepEqual(await belay.announce({ ...rewind(), unsent: true }), { outcome: 'rolled-back', lastAnnouncement: 5n })
  assert.deepEqual(validators[0].asked.at(-1)!.params[3], { number: '0x5', unsent: true })
  state.last = 6
  await belay.announceRewind(rewind())
  state.last = 2
  await belay.getGate({ chainID: 1n })
  await belay.announceRewind(rewind())
  assert.deepEqual(numbers(validators[0].asked), [5, 6, 7, 8])
})

test('an announcement needs no gate', async (t) => {
  const script = numbering({ last: 4 })
  const { urls } = await cluster(t, (request) => (request.method === 'belay_gate' ? refuses(-321401) : script)(request))
  assert.deepEqual(await createBelayClient(urls, patient).announce(rewind()), { outcome: 'rolled-back', lastAnnouncement: 5n })
})

test('announcements are sent one at a time, and one that is given up meanwhile is not sent', async (t) => {
  const { urls, validators } = await cluster(t, numbering({ last: 0 }))
  const [belay, stop] = [createBelayClient(urls, patient), new AbortController()]
  const calls = [belay.announce(rewind(9)), assert.rejects(belay.announce(rewind(10, stop.signal))), belay.announce(rewind(11))]
  stop.abort()
  await Promise.all(calls)
  assert.deepEqual(numbers(validators[0].asked), [1, 2])
})

test('an announcement is repeated until it is taken, or the signal aborts', async (t) => {
  let refusals = 3
  const stop = new AbortController()
  const { urls, validators } = await cluster(t, numbering({ last: 0 }, (request) => (stop.abort(), refusals-- > 0 ? refuses(-321401)(request) : undefined)))
  const belay = createBelayClient(urls, patient)
  await assert.rejects(belay.announceRewind(rewind(9, stop.signal)), { code: -321401 })
  await belay.announceRewind(rewind())
  assert.deepEqual(numbers(validators[0].asked), [1, 1, 1, 1])
})

test('no announcement is sent once the signal has aborted', async (t) => {
  const stop = new AbortController()
  const { urls, validators } = await cluster(t, numbering({ last: 0 }, (request) => (setTimeout(() => stop.abort(), 50), refuses(-321401)(request))))
  const belay = createBelayClient(urls, patient)
  await assert.rejects(belay.announceRewind(rewind(9, stop.signal)), { code: -321401 })
  assert.deepEqual(numbers(validators[0].asked), [1], 'it aborted in the pause')
  await assert.rejects(belay.announceRewind(rewind(9, stop.signal)), { name: 'AbortError' })
  assert.deepEqual(numbers(validators[0].asked), [1], 'it had aborted before the call')
})

test('an announcement goes to two validators at once', async (t) => {
  t.mock.timers.enable({ apis: ['setInterval'] })
  const script = numbering({ last: 0 })
  const { urls, validators } = await cluster(t, (request) => (request.method === 'belay_gate' ? script(request) : undefined), script, script)
  assert.equal((await createBelayClient(urls, patient).announce(rewind())).outcome, 'rolled-back')
  assert.ok(validators.some((v) => numbers(v.asked).length === 0), 'it went to all three')
})

test('an announcement goes on past two silent validators', async (t) => {
  const script = numbering({ last: 0 })
  const paused: Script = (request) => (request.method === 'belay_gate' ? script : silent)(request)
  const { urls } = await cluster(t, paused, paused, script)
  assert.equal((await createBelayClient(urls, patient).announce(rewind())).outcome, 'rolled-back')
})

test('blocks are unsent only above all that the batcher may have read', () => {
  const sent = new SentBlocks(5n)
  const unsentFrom = (first: number) => sent.afterDrop(block(first), block(9)).unsent
  assert.deepEqual([5, 6].map(unsentFrom), [false, true])
  sent.beforeRead(7n)
  sent.beforeRead(6n)
  assert.deepEqual([7, 8].map(unsentFrom), [false, true])
})

test('a sequencer announces just the blocks that it has lost', async (t) => {
  const [final, posted, top] = [8, 10, 21]
  const announced = numbering({ last: 0 })
  const { urls, validators } = await cluster(t, (request) => {
    if (request.method === 'belay_status') return { result: { chains: [{ chainID: '0x1', posted: wireBlock(posted), heads: { 'cross-safe': wireBlock(posted), finalized: wireBlock(final) } }] } }
    if (request.method !== 'belay_block') return announced(request)
    const number = Number(request.params[1])
    return { result: { block: wireBlock(number), status: number <= top ? 'live' : 'unknown' } }
  })
  const belay = createBelayClient(urls, patient)
  const from = (head: number) => belay.announceLost({ chainID: 1n, onBranch: ({ number }) => number <= head })
  assert.equal(await from(top), undefined)
  await assert.rejects(belay.announceLost({ chainID: 1n, onBranch: () => Promise.reject(new Error('no node')) }), /no node/)
  await assert.rejects(belay.announceLost({ chainID: 2n, onBranch: () => false }), /not followed/)
  for (let head = final - 1; head < posted; head++) await assert.rejects(from(head), /lacks a block that is posted/)
  assert.deepEqual(numbers(validators[0].asked), [])
  for (let head = posted; head < top; head++) {
    assert.deepEqual(await from(head), { first: block(head + 1), last: block(top) })
    assert.deepEqual(validators[0].asked.at(-1)!.params.slice(1), [wireBlock(head + 1), wireBlock(top), { number: toHex(head - posted + 1) }])
  }
})
