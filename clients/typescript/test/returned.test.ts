import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { test } from 'node:test'
import { createBelayAdmin, createBelayClient } from '../src/index.js'
import { encodeRequest } from '../src/wire.js'
import { cluster, hash, says, wireBlock } from './validator.js'

test('with onUndone, a wait outlasts an undo, and tells of it once', async (t) => {
  const undone = { result: { status: 'invalid', block: { block: wireBlock(4), notice: '0x3' } } }
  const replies = [undone, undone, { result: { status: 'live', block: { block: wireBlock(5), level: 'finalized' } } }]
  const { urls } = await cluster(t, () => replies.shift())
  const told: unknown[] = []
  const report = await createBelayClient(urls, { timeoutMs: 60_000 }).waitForLevel({
    chainID: 1n, hash: hash(7), minLevel: 'finalized', onUndone: ({ block }) => told.push(block.notice),
  })
  assert.deepEqual([report.status, report.block.block.number, told], ['live', 5n, [3n]])
})

test('an admin token is made for one request', async (t) => {
  const { validators, urls } = await cluster(t, says([]))
  await createBelayAdmin(urls, { secret: '0c'.repeat(32), timeoutMs: 60_000 }).getAdmins()
  const claims = JSON.parse(Buffer.from(validators[0].asked[0].authorization!.split('.')[1], 'base64url').toString())
  assert.equal(claims.body, createHash('sha256').update(encodeRequest('admin_admins', [])).digest('hex'))
})
