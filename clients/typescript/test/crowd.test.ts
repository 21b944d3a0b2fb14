import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createBelayClient } from '../src/index.js'
import { block, cluster, refuses, type Script, silent } from './validator.js'

const bounded = { timeout: 60_000 }
const patient = { timeoutMs: 60_000 }
const topic = { chainID: 901n, minLevel: 'cross-safe' } as const

/** Gives the outcome of each block that has one, and holds the call if none has. */
function tells(outcomeOf: (number: number) => object | undefined): Script {
  return ({ params: [{ blocks }] }) => {
    const result = blocks.map((block: any) => ({ block, ...outcomeOf(Number(block.number)) })).filter(({ status }: any) => status)
    return result.length > 0 ? { result } : undefined
  }
}

test('ten thousand waits share one call, and each gets the outcome of its own block', bounded, async (t) => {
  const { urls, validators } = await cluster(t, tells((n) => (n === 3 ? { status: 'rolled-back', notice: '0x7' } : { status: 'live' })))
  const belay = createBelayClient(urls, patient)
  const outcomes = await Promise.all(Array.from({ length: 10_000 }, (_, k) => belay.waitForLevel({ ...topic, block: block(k % 4) })))
  for (const [k, outcome] of outcomes.entries()) {
    assert.deepEqual(outcome, { block: block(k % 4), ...(k % 4 === 3 ? { status: 'rolled-back', notice: 7n } : { status: 'live' }) })
  }
  assert.deepEqual(validators[0].asked.map(({ method, params }) => [method, params[0].blocks.length]), [['belay_awaitBlocks', 4]])
})

test('a new block does not wait for a call that is held, and one user leaves without the other', bounded, async (t) => {
  let risen = false
  const { urls } = await cluster(t, tells((n) => (n < 9 || risen ? { status: 'live' } : undefined)))
  const [belay, stop] = [createBelayClient(urls, patient), new AbortController()]
  const [leaves, stays] = [belay.waitForLevel({ ...topic, block: block(9), signal: stop.signal }), belay.waitForLevel({ ...topic, block: block(9) })]
  assert.equal((await belay.waitForLevel({ ...topic, block: block(1) })).status, 'live')
  assert.equal((await belay.waitForLevel({ ...topic, block: block(2) })).status, 'live')
  stop.abort()
  await assert.rejects(leaves, { name: 'AbortError' })
  risen = true
  await belay.waitForLevel({ ...topic, block: block(3) })
  assert.equal((await stays).status, 'live')
})

test('more blocks than fit in a call are all told', bounded, async (t) => {
  const { urls, validators } = await cluster(t, tells(() => ({ status: 'live' })))
  const belay = createBelayClient(urls, patient)
  await Promise.all(Array.from({ length: 2500 }, (_, k) => belay.waitForLevel({ ...topic, block: block(k) })))
  assert.deepEqual(validators[0].asked.map(({ params }) => params[0].blocks.length), [1024, 1024, 452])
})

test('a wait for a block passes over a validator that is unsure or too old, and ends at a refusal', bounded, async (t) => {
  const { urls } = await cluster(t, refuses(-32601), refuses(-321401), tells(() => ({ status: 'live' })), refuses(-320501), silent)
  const wait = (urls: string[], given: unknown = block(1)) => createBelayClient(urls, patient).waitForLevel({ ...topic, block: given as never })
  assert.equal((await wait(urls)).status, 'live')
  await assert.rejects(wait([urls[0], urls[0]]), { code: -32601 })
  await assert.rejects(wait(urls.slice(3)), { code: -320501 })
  for (const bad of [null, { number: -1, hash: block(1).hash }, { number: 1n, hash: '0x12' }]) await assert.rejects(wait(urls.slice(4), bad), /give the block/)
})

test('a later wait does not return to a validator that failed one', bounded, async (t) => {
  const { urls, validators } = await cluster(t, refuses(-321401), tells(() => ({ status: 'live' })))
  const belay = createBelayClient(urls, patient)
  for (const k of [1, 2, 3]) await belay.waitForLevel({ ...topic, block: block(k) })
  assert.equal(validators[0].asked.length, 1)
})
