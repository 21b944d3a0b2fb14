import assert from 'node:assert/strict'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { codeOf, createBelayAdmin, createBelayClient, isRefusal } from '../src/index.js'
import { cluster, refuses, says, type Script, silent } from './validator.js'

const secret = '0c'.repeat(32)
const [takes, refusal, unsure, stranger] = [says('0x7'), refuses(-32011), refuses(-321401), refuses(0, 401)]
const dead: Script = () => undefined

/** Answers one request in one way, and the rest in another. */
function firstThen(first: Script, then: Script): Script {
  let asked = 0
  return (request) => (asked++ === 0 ? first : then)(request)
}

const changes: [string, Script[], string][] = [
  ['a reader comes first', [refusal, takes], 'done'],
  ['a reader, and an election', [refusal, dead, firstThen(unsure, takes)], 'done'],
  ['all refuse, or are dead', [dead, refusal, stranger], 'refused'],
  ['one reply is lost', [refusal, silent, refusal], 'unknown'],
  ['a second copy is refused', [firstThen(unsure, refusal)], 'unknown'],
  ['the others have a new secret', [unsure, stranger, stranger], 'unknown'],
  ['a gateway has its own code', [refuses(-32000), refusal, refusal], 'unknown'],
]
for (const [when, scripts, want] of changes) {
  test(`a change is called refused only if every copy was: ${when}`, async (t) => {
    const urls = (await cluster(t, ...scripts)).urls.map((url, k) => (scripts[k] === dead ? url.replace('127.0.0.1', '127.0.0.2') : url))
    const halt = createBelayAdmin(urls, { secret, timeoutMs: scripts.includes(silent) ? 1000 : 20_000 }).halt({ reason: 'a drill' })
    assert.equal(await halt.then(() => 'done', (error) => (isRefusal(error) ? 'refused' : 'unknown')), want)
  })
}

test("a gateway's own error stops no failover", async (t) => {
  for (const gateway of [refuses(-32000, 503), refuses(-32011, 503), refuses(-32005)]) {
    assert.deepEqual(await createBelayClient((await cluster(t, gateway, says([]))).urls, { timeoutMs: 60_000 }).getHalts(), [])
  }
})

test('an error that viem has wrapped still gives its code', async (t) => {
  const belay = createBelayClient((await cluster(t, refuses(-32602))).urls, { timeoutMs: 60_000 })
  assert.equal(await belay.request({ method: 'belay_block' }).catch(codeOf), -32602)
})

test('a copy that is still connecting as most refuse is not cut short', async (t) => {
  const fetchItself = globalThis.fetch
  let dials = 0
  t.mock.method(globalThis, 'fetch', async (...[url, options]: Parameters<typeof fetch>) => {
    if (!String(url).includes('127.0.0.2')) return fetchItself(url, options)
    if (dials++ > 0) await sleep(1000, undefined, { signal: options?.signal ?? undefined })
    throw new TypeError('fetch failed', { cause: Object.assign(new Error('ECONNREFUSED'), { syscall: 'connect' }) })
  })
  const { urls } = await cluster(t, refusal, (request) => ({ ...refusal(request), afterMs: 200 }))
  await assert.rejects(createBelayAdmin(['http://127.0.0.2:1', ...urls], { secret, timeoutMs: 20_000 }).halt({ reason: 'a drill' }), isRefusal)
})
