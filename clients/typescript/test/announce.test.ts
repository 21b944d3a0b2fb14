import assert from 'node:assert/strict'
import { test } from 'node:test'
import { toHex } from 'viem'
import { createBelayClient } from '../src/index.js'
import { block, cluster, refuses, type Request, type Script } from './validator.js'

const patient = { timeoutMs: 60_000 }
const rewind = (n = 9, signal = new AbortController().signal) => ({ chainID: 1n, first: block(8), last: block(n), signal })
const numbers = (asked: Request[]) => asked.filter((r) => r.method !== 'belay_gate').map((r) => Number(r.params[3].number))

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
