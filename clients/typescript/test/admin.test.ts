import assert from 'node:assert/strict'
import { createHmac } from 'node:crypto'
import { test } from 'node:test'
import { createBelayAdmin } from '../src/index.js'
import { cluster, says, silent } from './validator.js'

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

test('acts have their numbers as bigints', async (t) => {
  const { urls } = await cluster(t, says([{ number: '0x2', credential: 'on-call', halt: '0x10' }]))
  assert.deepEqual(await createBelayAdmin(urls, { secret }).getActs(), [{ number: 2n, credential: 'on-call', halt: 16n }])
})

test('a secret that is cut short is refused at once', () => {
  assert.throws(() => createBelayAdmin(['http://127.0.0.1:1'], { secret: '0c' }), /32 bytes/)
})
