import assert from 'node:assert/strict'
import { createHmac } from 'node:crypto'
import { test } from 'node:test'
import { createBelayAdmin, createBelayClient } from '../src/index.js'
import { cluster, hash, refuses, says, silent, type Script } from './validator.js'

const secret = '0x' + '0c'.repeat(32) + '\n'

test('a halt is signed with the secret, and is the same request at every validator', async (t) => {
  const { validators, urls } = await cluster(t, silent, says('0x7'))
  assert.equal(await createBelayAdmin(urls, { secret }).halt({ reason: 'a theft', from: 901n }), 7n)
  while (validators[0].asked.length === 0) await new Promise(setImmediate)
  const [first, second] = validators.map(({ asked }) => asked[0])
  assert.deepEqual(second.params, [{ reason: 'a theft', from: '0x385', key: first.params[0].key, after: '0x0' }])
  const [header, claims, signature] = second.authorization!.slice('Bearer '.length).split('.')
  assert.equal(signature, createHmac('sha256', Buffer.alloc(32, 0x0c)).update(header + '.' + claims).digest('base64url'))
})

test('a route is set only as of the changes that it has had', async (t) => {
  for (const [changes, after] of [[undefined, '0x0'], ['0x3', '0x3']]) {
    const { validators, urls } = await cluster(t, ({ method }) => ({ result: method === 'belay_routes' ? [{ changes }] : null }))
    await createBelayAdmin(urls, { secret }).setRoute({ from: 'alpha', to: 902n, minLevel: 'cross-safe' })
    assert.deepEqual(validators[0].asked.map(({ method, params }) => [method, ...params]), [
      ['belay_routes', { from: 'alpha', to: '0x386' }],
      ['admin_setRoute', { from: 'alpha', to: '0x386', minLevel: 'cross-safe', after }],
    ])
  }
})

test('a chain sets an age as of the changes of its own setting', async (t) => {
  const listed = [{ minAge: '0x4', changes: '0x3', ownChanges: '0x1', ownSetting: { minAge: '0x2' } }]
  const { validators, urls } = await cluster(t, ({ method }) => ({ result: method === 'belay_routes' ? listed : null }))
  const belay = createBelayClient(urls, { key: 'a key' })
  await belay.setRoute({ to: 902n, minAge: 12n })
  const { method, params } = validators[0].asked.at(-1)!
  assert.deepEqual([method, ...params], ['belay_setRoute', { to: '0x386', minAge: '0xc', after: '0x1' }])
  assert.deepEqual(await belay.getRoutes(), [{ minAge: 4n, changes: 3n, ownChanges: 1n, ownSetting: { minAge: 2n } }])
})

test('what is not safe to repeat is asked of the first validator, once', async (t) => {
  const withStatus = (otherwise: Script): Script => (call) => (call.method === 'belay_status' ? says({ notice: '0x3' }) : otherwise)(call)
  const { validators, urls } = await cluster(t, withStatus(refuses(-321401)), withStatus(says('0x7')))
  const admin = createBelayAdmin(urls, { secret })
  const request = { chainID: 901n, hash: hash(1), name: 'a key', reason: 'a test' }
  for (const method of ['abandonChain', 'readmitChain', 'voidBlock', 'confirmChains', 'issueKey'] as const) {
    await assert.rejects(admin[method](request), { code: -321401 })
    const changes = validators.map(({ asked }) => asked.splice(0).filter((call) => call.method !== 'belay_status'))
    assert.deepEqual(changes.map((calls) => calls.map((call) => call.method)), [[`admin_${method}`], []])
    assert.equal(changes[0][0].params[0].after, method.endsWith('Chain') ? '0x3' : undefined)
  }
})

test('a preview is a dry run', async (t) => {
  const { validators, urls } = await cluster(t, says({ chains: [{ messagesLost: '0x2' }] }))
  const admin = createBelayAdmin(urls, { secret })
  assert.equal((await admin.previewVoid({ chainID: 901n, hash: hash(1) })).chains[0].messagesLost, 2n)
  await admin.previewAbandon({ chainID: 901n })
  assert.deepEqual(validators[0].asked.map(({ params }) => params[0].dryRun), [true, true])
})

test('a listed key is revoked by its hash', async (t) => {
  const { validators, urls } = await cluster(t, says([{ name: 'gateway', hash: hash(1), issued: { by: 'me' } }]))
  const admin = createBelayAdmin(urls, { secret })
  await admin.revokeKey((await admin.getKeys())[0])
  assert.deepEqual(validators[0].asked[1].params, [{ name: 'gateway', hash: hash(1) }])
})

test('acts have their numbers as bigints', async (t) => {
  const { urls } = await cluster(t, says([{ number: '0x2', credential: 'on-call', halt: '0x10' }]))
  assert.deepEqual(await createBelayAdmin(urls, { secret }).getActs(), [{ number: 2n, credential: 'on-call', halt: 16n }])
})

test('a secret that is cut short is refused at once', () => {
  assert.throws(() => createBelayAdmin(['http://127.0.0.1:1'], { secret: '0c' }), /32 bytes/)
})
