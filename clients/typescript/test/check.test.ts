import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createPublicClient, custom } from 'viem'
import type { WebSocket } from 'ws'
import { check } from '../src/check.js'
import { Cluster } from '../src/cluster.js'
import { belayActions, type Check, createBelayClient } from '../src/index.js'
import { cluster, hash, refuses, says, type Script, silent } from './validator.js'

const question: Check = { accessList: [hash(1)], minLevel: 'cross-unsafe', executing: { timestamp: 1n } }
const valid = { verdict: 'valid', level: 'cross-safe', notice: '0x2' }
const retry = (reason: string) => ({ verdict: 'retry', reason })
// A client that waited for one of these would outlast its test.
const forever = 600_000
const bounded = { timeout: 60_000 }

const ailments: Record<string, Script> = {
  'is silent': silent,
  'has no quorum': says(retry('no-quorum')),
  'is unsure': says(retry('unconfirmed')),
  'is overloaded': refuses(-321401, 503),
  'is behind a broken proxy': () => ({ status: 502 }),
}
for (const [ailment, script] of Object.entries(ailments)) {
  test(`a check goes on past a dead validator, and one that ${ailment}`, bounded, async (t) => {
    const { urls, validators } = await cluster(t, silent, script, says(valid))
    validators[0].stop()
    // An unsure validator's answer stands once the others have had a while, so a starved machine needs the wait.
    const answer = await createBelayClient(urls, { timeoutMs: forever }).check({ ...question, waitMs: forever })
    assert.deepEqual(answer, { ...valid, notice: 2n })
    assert.ok(validators[2].asked.some(({ params }) => params[0].wait === undefined))
  })
}

test('a silent validator does not hold up a retry', bounded, async (t) => {
  const { urls } = await cluster(t, says(retry('unconfirmed')), silent)
  assert.deepEqual(await createBelayClient(urls, { timeoutMs: forever }).check(question), retry('unconfirmed'))
})

test('with no answer, or no verdict in it, a check is retry', async (t) => {
  for (const script of [silent, refuses(-321401), says({}), says(null)]) {
    const answer = await createBelayClient((await cluster(t, script, script)).urls, { timeoutMs: 100 }).check(question)
    assert.ok(answer.verdict === 'retry' && answer.error instanceof Error)
  }
})

test('a check that waits is held by a validator, and by another if that one stops', bounded, async (t) => {
  let stopped = false
  const stops: Script = ({ params }) => ((stopped ||= params[0]?.wait > 0) ? undefined : { result: retry('not-seen') })
  const holds: Script = ({ params }) => (stopped ? { result: params[0]?.wait > 0 ? valid : retry('not-seen') } : undefined)
  const { urls, validators } = await cluster(t, stops, holds)
  const began = performance.now()
  const answer = await createBelayClient(urls, { timeoutMs: forever }).check({ ...question, waitMs: forever })
  assert.equal(answer.verdict, 'valid')
  const [passed, held] = validators[0].asked.map(({ params }) => params[0].wait)
  assert.ok(passed === undefined && performance.now() - began < held)
})

test('checks that wait share one WebSocket, and are not polled', bounded, async (t) => {
  const checks = 20
  const sockets = new Set<WebSocket>()
  const held: unknown[] = []
  let beats = 0
  const { urls, validators } = await cluster(t, ({ id, method, params }, socket) => {
    if (method === 'belay_check' && !params[0].wait) return { result: retry('not-seen') }
    if (!socket) return method === 'belay_check' ? { result: retry('not-seen'), afterMs: params[0].wait } : undefined
    sockets.add(socket)
    if (method === 'belay_check') return void held.push(id)
    if (held.length === checks && ++beats === 12) for (const id of held) socket.send(JSON.stringify([{ id, result: valid }]))
    return { result: { ready: true } }
  })
  const belay = createBelayClient(urls, { key: 'k', timeoutMs: forever })
  const answers = await Promise.all(Array.from({ length: checks }, () => belay.check({ ...question, waitMs: forever })))
  assert.ok(answers.every(({ verdict }) => verdict === 'valid'))
  assert.deepEqual([sockets.size, validators[0].asked.length], [1, 2 * checks])
  assert.ok(validators[0].asked.every(({ authorization }) => authorization === 'Bearer k'))
})

test('with no WebSocket, a check is held over HTTP', bounded, async (t) => {
  const { urls, validators } = await cluster(t, ({ params }, socket) => (socket ? void socket.terminate() : { result: params[0]?.wait ? valid : retry('not-seen') }))
  assert.equal((await createBelayClient(urls, { timeoutMs: forever }).check({ ...question, waitMs: forever })).verdict, 'valid')
  assert.equal(validators[0].asked.at(-1)!.params[0].wait, 500)
})

test('with no WebSocket, a check is held by another validator if the first stops', bounded, async (t) => {
  let stoppedAtWait: number | undefined
  const overHTTP = (script: Script): Script => (request, socket) => (socket ? void socket.terminate() : script(request))
  const stops: Script = ({ params }) => ((stoppedAtWait ??= params[0]?.wait) ? undefined : { result: retry('not-seen') })
  const holds: Script = ({ params }) => (stoppedAtWait ? { result: params[0]?.wait > 0 ? valid : retry('not-seen') } : undefined)
  const { urls } = await cluster(t, overHTTP(stops), overHTTP(holds))
  assert.equal((await createBelayClient(urls, { timeoutMs: forever }).check({ ...question, waitMs: forever })).verdict, 'valid')
  assert.equal(stoppedAtWait, 500)
})

test('a check that nobody will hold still waits, and does not spin', async (t) => {
  const { urls, validators } = await cluster(t, says(retry('not-seen')))
  const began = performance.now()
  assert.deepEqual(await createBelayClient(urls, { timeoutMs: forever }).check({ ...question, waitMs: 300 }), retry('not-seen'))
  assert.ok(performance.now() - began >= 300)
  assert.ok(validators[0].asked.length <= 10)
})

test('the actions extend any viem client, and send the key', async (t) => {
  const { urls, validators } = await cluster(t, says(valid))
  const chain = createPublicClient({ transport: custom({ request: async () => '0x385' }) }).extend(belayActions(urls, { key: 'k', timeoutMs: forever }))
  assert.equal(await chain.getChainId(), 901)
  assert.equal((await chain.check(question)).verdict, 'valid')
  assert.equal(validators[0].asked[0].authorization, 'Bearer k')
})

test('checks that are repeated find the one validator of five that hears its chain', bounded, async (t) => {
  const deaf = says(retry('unconfirmed'))
  const belay = createBelayClient((await cluster(t, deaf, deaf, deaf, deaf, says(valid))).urls, { timeoutMs: forever })
  const verdicts: string[] = []
  for (let k = 0; k < 60 && !verdicts.includes('valid'); k++) verdicts.push((await belay.check(question)).verdict)
  assert.ok(verdicts.includes('valid'))
})

test('an outage does not multiply checks, and loses none', bounded, async (t) => {
  let down = true
  const { urls, validators } = await cluster(t, () => ({ result: down ? retry('no-quorum') : valid }))
  const shared = new Cluster(urls, { timeoutMs: forever })
  const began = performance.now()
  const checks = 50
  const ask = (waitMs: number) => Promise.all(Array.from({ length: checks }, () => check(shared, { ...question, waitMs })))
  while (shared.retries.allows()) shared.retries.charge()
  await ask(2000)
  const most = 2 * checks + 1 + (200 * (performance.now() - began)) / 1000
  const attempts = validators[0].asked.length
  assert.ok(attempts <= most, `${attempts} attempts, and ${most} are allowed`)

  const waiting = ask(forever)
  await ask(0)
  down = false
  assert.ok((await waiting).every(({ verdict }) => verdict === 'valid'))
})

test('with no retry budget, a check stops at one failed validator, and the gate asks them all', bounded, async (t) => {
  const { urls, validators } = await cluster(t, refuses(-321401), refuses(-321401), refuses(-321401))
  const shared = new Cluster(urls, { timeoutMs: forever })
  t.mock.method(shared.retries, 'allows', () => false)
  // No new timer fires, so a slow machine adds no hedges. Mock timers would keep fetch from clearing its real ones, which then throw.
  const start = setTimeout
  t.mock.method(globalThis, 'setTimeout', (run: () => void) => start(run, forever).unref())
  const asked = (method: string) => validators.flatMap((v) => v.asked).filter((request) => request.method === method).length
  for (let k = 0; k < 2; k++) await assert.rejects(shared.call('belay_gate'))
  await check(shared, question)
  assert.deepEqual([asked('belay_gate'), asked('belay_check')], [6, 1])
})

test('the first slow answer is waited for', bounded, async (t) => {
  const slow: Script = ({ method }) => ({ result: { verdict: 'valid' }, afterMs: method === 'belay_check' ? 600 : 0 })
  const { urls } = await cluster(t, says({ verdict: 'retry', reason: 'unconfirmed' }), slow)
  // A client takes a stall of this machine for a paused validator, so one of a few new clients will do.
  const verdicts: string[] = []
  while (verdicts.length < 5 && !verdicts.includes('valid')) verdicts.push((await createBelayClient(urls).check(question)).verdict)
  assert.equal(verdicts.at(-1), 'valid')
})
