import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
import { test } from 'node:test'
import { createBelayClient } from '../src/index.js'
import { cluster, says } from './validator.js'

test('a redirect is not followed', async (t) => {
  const { urls, validators } = await cluster(t, says([]))
  const gateway = createServer((_, response) => response.writeHead(307, { Location: urls[0], Connection: 'close' }).end())
  await once(gateway.listen(0, '127.0.0.1'), 'listening')
  t.after(() => gateway.close())
  const belay = createBelayClient([`http://127.0.0.1:${(gateway.address() as AddressInfo).port}`], { timeoutMs: 60_000 })
  await assert.rejects(belay.getNotices({ after: 0n }), /HTTP 307/)
  assert.deepEqual(validators[0].asked, [])
})
