import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createBelayClient, type Draft } from '../src/index.js'
import { block, cluster, refuses, says, silent, wireBlock } from './validator.js'

const draft: Draft = { chainID: 1n, sources: [2n, 3n], notice: 5n, onBranch: ({ number }) => number === 9n }
const open = { notice: '0x5', sourcesNotice: '0x5', halts: [], rebuild: null }
const owes = (n: number) => ({ rebuild: { firstReplaced: wireBlock(n), rebuildOn: wireBlock(n - 1), notice: '0x5' } })
const patient = { timeoutMs: 60_000 }

// Each row has what differs in the gate, what differs in the draft, and the decision.
const decisions: [string, object, Partial<Draft>, object][] = [
  ['nothing is wrong', {}, {}, { action: 'seal', nextNotice: 6n }],
  ['a notice touched other chains', { notice: '0x6' }, {}, { action: 'seal', nextNotice: 7n }],
  ['a notice touched a source', { notice: '0x6', sourcesNotice: '0x6' }, {}, { action: 'recheck' }],
  ['the cluster was restored', { notice: '0x4', sourcesNotice: '0x4' }, {}, { action: 'recheck' }],
  ['the draft has no messages', {}, { sources: [], notice: 0n }, { action: 'seal', nextNotice: 6n }],
  ['all is halted', { halts: [{}] }, {}, { action: 'leave-out', halted: [2n, 3n] }],
  ['its chain is halted', { halts: [{ chainID: '0x1' }] }, {}, { action: 'leave-out', halted: [2n, 3n] }],
  ['a source is halted', { halts: [{ chainID: '0x3' }] }, {}, { action: 'leave-out', halted: [3n] }],
  ['its chain is halted, and given as a string', { halts: [{ chainID: '0x1' }] }, { chainID: '1' as any }, { action: 'leave-out', halted: [2n, 3n] }],
  ['sources are halted, and given in other forms', { halts: [{ chainID: '0x2' }, { chainID: '0x3' }] }, { sources: [2, '0x3', '4'] as any }, { action: 'leave-out', halted: [2, '0x3'] }],
  ['another chain is halted', { halts: [{ chainID: '0x4' }] }, {}, { action: 'seal', nextNotice: 6n }],
  ['a rebuild is owed, in a halt', { ...owes(9), halts: [{}] }, {}, { action: 'rebuild', rebuild: { firstReplaced: block(9), rebuildOn: block(8), notice: 5n } }],
  ['the rebuild has been obeyed', owes(7), {}, { action: 'seal', nextNotice: 6n }],
]
for (const [when, gate, change, want] of decisions) {
  test(`before a seal, ${when}`, async (t) => {
    const belay = createBelayClient((await cluster(t, says({ ...open, ...gate }))).urls, patient)
    const { maySeal, ...decision } = await belay.beforeSeal({ ...draft, ...change })
    assert.deepEqual(decision, want)
    assert.equal(maySeal(600_000), decision.action === 'seal')
  })
}

test('a sequencer that cannot ask leaves every message out', async (t) => {
  for (const script of [silent, refuses(-321401), refuses(-320501), says({})]) {
    const decision = await createBelayClient((await cluster(t, script)).urls, patient).beforeSeal({ ...draft, timeoutMs: 100 })
    assert.ok(decision.action === 'leave-out' && decision.error && !decision.maySeal(600_000))
    assert.deepEqual(decision.halted, draft.sources)
  }
})

test('a decision lapses a block time after it was requested, however lately it came', async (t) => {
  let now = 0
  t.mock.method(performance, 'now', () => now)
  const { urls } = await cluster(t, () => ((now += 1500), { result: open }))
  const decision = await createBelayClient(urls, patient).beforeSeal(draft)
  assert.deepEqual([decision.maySeal(2000), decision.maySeal(1500)], [true, false])
})
