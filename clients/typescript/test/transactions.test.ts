import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { type Answer, createBelayClient, type Message, toAccessList } from '../src/index.js'
import { codes, decode } from '../src/wire.js'
import { block, cluster, hash, refuses, says, silent, wireBlock } from './validator.js'

const deposit = { chainID: 1n, hash: hash(7), minLevel: 'cross-safe' } as const
const patient = { timeoutMs: 60_000 }
const live = (level?: string) => ({ result: { status: 'live', block: { level } } })

test('a wait goes on past a pending transaction, a retry, and a level that is too low or is not vouched for', async (t) => {
  const replies = [{ result: { status: 'unknown' } }, { error: { code: codes.retry, message: 'no' } }, live('cross-unsafe'), live(), live('finalized')]
  const { urls, validators } = await cluster(t, () => replies.shift())
  const report = await createBelayClient(urls, patient).waitForLevel(deposit)
  assert.equal(report.block.level, 'finalized')
  assert.deepEqual(validators[0].asked[1].params, ['0x1', hash(7), { minLevel: 'cross-safe', wait: 3000 }])
})

test('a wait turns to the next validator, and ends when the transaction is undone', async (t) => {
  const undone = { result: { status: 'invalid', block: { notice: '0x3' } } }
  const { urls } = await cluster(t, () => live(), ({ params }) => (params[2] ? undone : live()))
  assert.equal((await createBelayClient(urls, patient).waitForLevel(deposit)).block.notice, 3n)
})

test('a wait ends at its signal, and at a refusal', async (t) => {
  const stop = new AbortController()
  const { urls } = await cluster(t, (request) => (request.params[2] ? (stop.abort(), silent(request)) : live()), refuses(-320501))
  await assert.rejects(createBelayClient([urls[0]], patient).waitForLevel({ ...deposit, signal: stop.signal }), { name: 'AbortError' })
  await assert.rejects(createBelayClient([urls[1]], patient).waitForLevel(deposit), { code: -320501 })
})

test('every page of undone transactions comes, through a retry', async (t) => {
  const page = (n: number) => ({ blocks: [{ chainID: '0x1', block: wireBlock(n), transactions: [hash(n)] }] })
  const next = { chainID: '0x1', block: wireBlock(8), skip: '0x0' }
  const scripts = [says({ ...page(9), next }), refuses(codes.retry), says({ ...page(8), incomplete: true })]
  const { urls, validators } = await cluster(t, (request) => scripts.shift()!(request))
  const got = []
  for await (const { blocks, incomplete } of createBelayClient(urls, patient).listUndone({ notice: 2n })) got.push([blocks[0].block, incomplete])
  assert.deepEqual(got, [[block(9), undefined], [block(8), true]])
  assert.deepEqual(validators[0].asked.map(({ params }) => params), [['0x2'], ['0x2', next], ['0x2', next]])
})

test('access lists are those of the vectors', () => {
  const { messages } = JSON.parse(readFileSync(new URL('../../../../message/testdata/vectors.json', import.meta.url), 'utf8'))
  assert.ok(messages.some(({ accessList }: any) => accessList.length === 3))
  for (const vector of messages) assert.deepEqual(toAccessList(decode<Message>(vector)), vector.accessList)
})

// @ts-expect-error A misspelt reason does not compile.
void ((answer: Answer) => answer.verdict === 'invalid' && answer.reason === 'roled-back')

test('the count of blocks whose transactions nobody has is a bigint', async (t) => {
  const { urls } = await cluster(t, () => ({ result: { blocks: [{ transactions: [], unavailable: '0x2' }] } }))
  const { value } = await createBelayClient(urls).listUndone({ notice: 1n }).next()
  assert.equal(value?.blocks[0].unavailable, 2n)
})
