// The validator's own tests pin it to these transcripts. Here the client must send their requests, and understand their replies.
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test, type TestContext } from 'node:test'
import { toHex, zeroAddress } from 'viem'
import { type Check, createBelayClient } from '../src/index.js'
import { block, hash, validator } from './validator.js'

type Exchange = { request: any; reply: any }

/** Reads a transcript's exchanges with the public listener. */
function transcript(name: string): Exchange[] {
  const text = readFileSync(new URL(`../../../../internal/rpc/testdata/${name}`, import.meta.url), 'utf8')
  return [...text.matchAll(/^--> (.*)\n<-- (.*)$/gm)].map(([, request, reply]) => ({ request: JSON.parse(request), reply: JSON.parse(reply) }))
}

/** The transcripts write some chain IDs in decimal, which this client never does. */
const inHex = (params: unknown) => JSON.parse(JSON.stringify(params), (_, value) => (/^\d+$/.test(value) && typeof value === 'string' ? toHex(BigInt(value)) : value))

/** Returns a client of a validator that gives an exchange's reply, and a function that demands that it got the request. */
async function replay(t: TestContext, { request, reply }: Exchange) {
  const v = await validator(t, () => reply)
  const gateFirst = request.method === 'belay_announceRewind' ? [['belay_gate', inHex(request.params.slice(0, 1))]] : []
  const sent = () => assert.deepEqual(v.asked.map(({ method, params }) => [method, params]), [...gateFirst, [request.method, inHex(request.params)]])
  return { belay: createBelayClient([v.url], { timeoutMs: 60_000 }), sent }
}

const quantities = ['blockNumber', 'logIndex', 'timestamp', 'timeout', 'chainID', 'notice']
const typed = (wire: unknown) => JSON.parse(JSON.stringify(wire), (key, value) => (quantities.includes(key) ? BigInt(value) : value))

test('every check of the transcripts that does not wait', async (t) => {
  const isCheck = ({ request }: Exchange) => request.method === 'belay_check' && request.params.length === 1 && !('wait' in request.params[0])
  const exchanges = [...transcript('check.txt'), ...transcript('belay.txt')].filter(isCheck)
  assert.ok(exchanges.length >= 18)
  for (const exchange of exchanges) {
    const { belay, sent } = await replay(t, exchange)
    const answer = belay.check(typed(exchange.request.params[0]))
    if (exchange.reply.error) await assert.rejects(answer, { code: exchange.reply.error.code })
    else assert.deepEqual(await answer, typed(exchange.reply.result))
    sent()
  }
})

test('check.txt, request 90: a check is first made without its wait, and then with it', async (t) => {
  const { request, reply } = transcript('check.txt').find(({ request }) => request.id === 90)!
  const { wait, ...question } = request.params[0]
  let now = 0
  t.mock.method(performance, 'now', () => now)
  const v = await validator(t, ({ params }) => ((now += params[0].wait ?? 0), reply))
  assert.deepEqual(await createBelayClient([v.url], { timeoutMs: 60_000 }).check({ ...typed(question), waitMs: wait }), reply.result)
  assert.deepEqual(v.asked.map(({ params }) => params), [[question], request.params])
})

const identifier = { origin: zeroAddress, blockNumber: 85n, logIndex: 7n, timestamp: 170n, chainID: 901n }
const check: Check = { messages: [{ identifier, payloadHash: hash(0) }], minLevel: 'local-unsafe', executing: { chainID: 902n, timestamp: 200n, timeout: 6n } }
const rewind = { chainID: 901n, first: block(99), last: block(100), signal: new AbortController().signal }
const transfer = { chainID: 901n, hash: `0x7a${'0'.repeat(62)}` } as const
const open = { halts: [], rebuild: null, lastAnnouncement: 0n }

// Each row is an exchange, the call that must cause it, and its result or its error's code.
const calls: [string, number, (belay: ReturnType<typeof createBelayClient>) => Promise<unknown>, unknown][] = [
  ['check.txt', 1, (belay) => belay.check(check), { verdict: 'valid', level: 'cross-unsafe', notice: 2n }],
  ['belay.txt', 2, (belay) => belay.getGate({ chainID: 901n }), { notice: 2n, sourcesNotice: 2n, ...open }],
  ['belay.txt', 3, (belay) => belay.getGate({ chainID: 5n }), -320501],
  ['belay.txt', 9, (belay) => belay.getNotices({ after: 0n }), -32010],
  ['belay.txt', 10, (belay) => belay.getNotices({ after: 1n }), [{ number: 2n, cause: 'rollback', fault: { chainID: 901n, block: block(99) }, chains: null }]],
  ['belay.txt', 11, (belay) => belay.getNotices({ after: 2n }), []],
  ['belay.txt', 211, (belay) => belay.getFormerNotices({ after: 0n }), [{ number: 1n, cause: 'rollback', fault: { chainID: 901n, block: block(99) }, chains: null, beforeRestore: true }]],
  ['belay.txt', 12, (belay) => belay.request({ method: 'belay_halts' }), []],
  ['belay.txt', 12, (belay) => belay.getHalts(), []],
  ['belay.txt', 1, (belay) => belay.getStatus().then((s) => [s.chains[0].heads['cross-unsafe'], s.notice]), [block(90), 2n]],
  ['belay.txt', 5, (belay) => belay.getExposure({ chainID: 901n, number: 95n }).then((e) => e.chains[0].rebuildOn), block(94)],
  ['belay.txt', 6, (belay) => belay.getBlockReport({ chainID: 901n, block: 95n }).then((b) => [b.block, b.timestamp]), [block(95), 190n]],
  ['belay.txt', 100, (belay) => belay.getTransactionReport(transfer).then((r) => r.messages[0].message?.identifier), { ...identifier, blockNumber: 7n, logIndex: 1n, timestamp: 14n }],
  ['belay.txt', 101, (belay) => belay.getTransactionReport({ ...transfer, skip: 1n }).then(({ messages: [m] }) => m.role === 'sent' && m.deliveries[0].block), block(8)],
  ['belay.txt', 90, (belay) => belay.announceRewind(rewind), -32012],
  ['belay.txt', 94, (belay) => belay.beforeSeal({ chainID: 901n, sources: [902n, 901n], notice: 2n, onBranch: () => true }).then((d) => d.action), 'recheck'],
  ['belay.txt', 95, (belay) => belay.beforeSeal({ chainID: 901n, sources: [902n], notice: 2n, onBranch: () => true }).then((d) => d.action), 'seal'],
]

for (const [name, id, call, want] of calls) {
  test(`${name}, request ${id}`, async (t) => {
    const { belay, sent } = await replay(t, transcript(name).find(({ request }) => request.id === id)!)
    if (typeof want === 'number') await assert.rejects(call(belay), { code: want })
    else assert.deepEqual(await call(belay), want)
    sent()
  })
}
