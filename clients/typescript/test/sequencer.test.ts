import assert from 'node:assert/strict'
import { test } from 'node:test'
import { BehindError, type Block, BlockDraft, createBelayClient, type Decision } from '../src/index.js'
import { block, cluster, hash, type Script, wireBlock } from './validator.js'

/** A validator whose chain is live up to block 12, and final up to 8. Block 10 is posted, which it may be unable to vouch for. */
function following(vouches: boolean): Script {
  const replies: Record<string, unknown> = {
    belay_status: { chains: [{ chainID: '0x1', posted: vouches ? wireBlock(10) : null, heads: { 'cross-safe': null, finalized: wireBlock(8) } }] },
    belay_announceRewind: { outcome: 'posted', lastAnnouncement: '0x1' },
  }
  return ({ method, params }) => {
    if (method === 'belay_block') return { result: { block: wireBlock(Number(params[1])), status: Number(params[1]) <= 12 ? 'live' : 'unknown' } }
    return replies[method] ? { result: replies[method] } : { error: { code: -321401, message: 'retry' } }
  }
}

const upTo = (head: bigint) => (b: Block) => b.number <= head

for (const vouching of [[true], [false, true], [false]]) {
  test(`a sequencer that lacks a posted block announces nothing, with cross-safe null and validators that vouch: ${vouching}`, async (t) => {
    const { urls, validators } = await cluster(t, ...vouching.map(following))
    const signal = AbortSignal.timeout(vouching.includes(true) ? 60_000 : 3000)
    await assert.rejects(createBelayClient(urls).announceLost({ chainID: 1n, onBranch: upTo(9n), signal }), BehindError)
    assert.equal(signal.aborted, !vouching.includes(true))
    assert.deepEqual(validators.flatMap(({ asked }) => asked).filter(({ method }) => method === 'belay_announceRewind'), [])
  })
}

test('a posted head that may be out of date lets a sequencer announce nothing', async (t) => {
  const chains = [{ chainID: '0x1', posted: wireBlock(9), mayHavePostedMore: true, heads: {} }]
  const { urls, validators } = await cluster(t, (request) => (request.method === 'belay_status' ? { result: { chains } } : following(true)(request)))
  await assert.rejects(createBelayClient(urls).announceLost({ chainID: 1n, onBranch: upTo(9n), signal: AbortSignal.timeout(3000) }), BehindError)
  assert.ok(validators[0].asked.every(({ method }) => method !== 'belay_announceRewind'))
})

test('a sequencer that has lost nothing waits for nobody to vouch', async (t) => {
  const { urls } = await cluster(t, following(false))
  assert.equal(await createBelayClient(urls).announceLost({ chainID: 1n, onBranch: upTo(12n) }), undefined)
})

test('a sequencer whose lost blocks prove to be posted is behind', async (t) => {
  const { urls } = await cluster(t, following(true))
  await assert.rejects(createBelayClient(urls).announceLost({ chainID: 1n, onBranch: upTo(10n) }), BehindError)
})

test('a draft declares only a block that has all its highest messages', () => {
  const rival = { number: 7n, hash: hash(70) }
  const cases: [(Block | undefined)[], Block[]][] = [
    [[block(7), rival, block(7)], []],
    [[block(7), undefined], []],
    [[block(7), rival, block(8), block(8), rival], [block(8)]],
  ]
  for (const [sources, want] of cases) {
    const draft = new BlockDraft({ chainID: 1n, onBranch: () => true })
    for (const source of sources) draft.add({ chainID: 2n, block: source }, { notice: 0n })
    assert.deepEqual(draft.declaration(block(9), { action: 'recheck' } as Decision).links.map((link) => link.block), want)
  }
})
