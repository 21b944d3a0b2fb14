// Failover. Any validator's answer is as good as another's, so the first definite one wins.
import { setTimeout as sleep } from 'node:timers/promises'
import { RpcRequestError } from 'viem'
import { RetryBudget } from './budget.js'
import { codes, definite, encodeRequest, fromValidator, UnauthorizedError } from './wire.js'

export type Options = {
  /**
   * A sequencer's or a gateway's key, from `belay keys issue`.
   *
   * It gives reserved capacity. With a key, a Go sequencer's checks had a p99 of 48 ms at most in the 28 flood tests of
   * journal/slots.md. There is none by default, as only an operator can issue one. Give one to every sequencer and
   * gateway, since anyone can use up the public's capacity.
   */
  key?: string
  /** The index of the validator to ask first, modulo their number. Give each process its own. */
  preferred?: number
  /** How long one request waits for one validator. The default is 2 s. Others are asked long before it passes. */
  timeoutMs?: number
}

export type Validator = { url: string; distrustedUntilMs: number; lastTookMs: number; slowest?: { tookMs: number; atMs: number }; heardAtMs?: number; soundedAtMs?: number; unreached?: boolean }

/** What one validator made of a request: a result or an error. */
export type Reply = { from: Validator; result?: any; error?: Error }

const minHedgeMs = 20
const maxHedgeMs = 1000
/** After one failure or one slow reply, a validator is asked last for this long. */
const distrustMs = 1000
/** What three validators cannot say, twelve seldom can, and asking all would multiply the load. */
const maxDoubts = 3
// A hedge costs hedgePrice, and each request earns 1. A hedge that cannot be paid for waits unpaidMs longer.
// Otherwise validators that all slow down together would be sent every request several times.
const hedgePrice = 10
const maxHedgeDebt = 32 * hedgePrice
const unpaidMs = 250
/** For this long a slow reply shows what the next may take. Quick ones between may be of another kind. */
const slowReplyCountsMs = 2000
/** How long a validator has to show that it is not paused. */
const soundingMs = 100
/** An only URL may be a load balancer. While it is unsure, a connection is closed this often, so that it can choose another validator. */
const redialMs = 1000

/** How `record` sends a call. */
export type Delivery = {
  /** How many validators are asked at once. */
  copies: number
  /** How often one more is asked while there is no answer. */
  widenEveryMs?: number
  /** The wait before a validator is asked again. */
  pauseMs: number
}

const doubts = ['unconfirmed', 'not-indexed']
const unfitness = ['no-quorum', 'overloaded']

/** Reports whether another validator might do better. */
export function unsure({ result, error }: Reply): boolean {
  return error ? !definite(error) : doubts.includes(result?.reason) || unfitness.includes(result?.reason)
}

/** Ranks unsure replies: a validator's reason says more than its refusal, and that more than a broken connection or a gateway's error. */
function worth(reply?: Reply): number {
  return !reply ? -1 : !reply.error ? 2 : fromValidator(reply.error) ? 1 : 0
}

/** What a client knows of one chain's announcements. */
class Announcer {
  /** The highest number that a validator has reported, if any has. It does not fall when Belay is restored from a backup. */
  last?: bigint
  /** Resolves once the calls made so far have ended. */
  idle = Promise.resolve()

  note(recorded: bigint) {
    if (this.last === undefined || recorded > this.last) this.last = recorded
  }
}

export class Cluster {
  /** The preferred one comes first. */
  readonly validators: Validator[]
  readonly headers: Record<string, string>
  /** Gives the credentials of a request. */
  headersFor = (_body: string) => this.headers
  readonly timeoutMs: number
  readonly retries = new RetryBudget()
  #usualMs = 0
  /** `wanted` is set once the only URL has been unsure. */
  #redial = { wanted: false, notBeforeMs: 0 }
  /** Checks cannot use up the hedges of other calls, such as a sequencer's gate. */
  #hedgeDebts = { checks: 0, others: 0 }
  /** How far the validators after the preferred one are rotated. */
  #turn = 0
  #announcers = new Map<bigint, Announcer>()

  constructor(urls: string[], { key, preferred = 0, timeoutMs = 2000 }: Options = {}) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\/./.test(url))) {
      throw new Error('belay: give each validator as http://host:port or https://host:port')
    }
    // `fetch` would refuse such a URL at each call, with an error that shows it whole.
    if (urls.some((url) => /^https?:\/\/[^/?#]*@/.test(url))) throw new Error('belay: give a key as the option `key`, and not in a URL')
    this.validators = urls.map((_, i) => ({ url: urls.at((preferred + i) % urls.length)!, distrustedUntilMs: 0, lastTookMs: 100 }))
    this.headers = key ? { Authorization: `Bearer ${key}` } : {}
    this.timeoutMs = timeoutMs
  }

  announcerOf(chainID: bigint): Announcer {
    const id = BigInt(chainID) // A caller in JavaScript may give a string.
    if (!this.#announcers.has(id)) this.#announcers.set(id, new Announcer())
    return this.#announcers.get(id)!
  }

  /** Returns a method's result, or throws. The method must be safe to repeat. */
  async call(method: string, params: unknown = []): Promise<unknown> {
    const { result, error } = await this.race(method, params)
    if (error) throw error
    return result
  }

  /** Asks one validator after another, without giving up on the earlier ones, until one is sure or all have had their turn. Once the signal aborts, it asks no more. A caller that will ask again anyway unsets `lastChance`. */
  async race(method: string, params: unknown, signal?: AbortSignal, lastChance = true): Promise<Reply> {
    const body = encodeRequest(method, params)
    const unasked = this.#trustedFirst()
    const pending = new Map<Validator, Promise<Reply>>()
    let best: Reply | undefined
    let doubted = 0
    let attempts = 0
    let waits = false
    const kind = method === 'belay_check' ? 'checks' : 'others'
    const budget = kind === 'checks' ? this.retries : undefined
    const debts = this.#hedgeDebts
    debts[kind] = Math.max(0, debts[kind] - 1)
    while (unasked.length > 0 || pending.size > 0) {
      const next = waits ? undefined : unasked.shift()
      waits = false
      if (next) pending.set(next, this.#timed(next, body))
      if (next && ++attempts > 1) budget?.charge()
      let reply = await within(this.#silenceMs(debts[kind], unasked, [...pending.keys()], best), Promise.race(pending.values()))
      if (signal?.aborted) unasked.length = 0
      const wouldGiveUp = lastChance && unasked.length === 0 && worth(best) > 0
      while (!reply && wouldGiveUp && !signal?.aborted && [...pending.keys()].filter((v) => this.#mayYetAnswer(v)).length > 0) {
        reply = await within(soundingMs, Promise.race(pending.values()))
      }
      if (!reply) {
        for (const silent of pending.keys()) distrust(silent)
        if (unasked.length === 0 && worth(best) > 0) break
        waits = !!budget && !budget.allows() && !unasked.some(trusted) // All are slow, and the budget is spent.
        debts[kind] = Math.min(debts[kind] + hedgePrice, maxHedgeDebt + hedgePrice)
        continue
      }
      if (!unsure(reply)) {
        if (attempts > 1) budget?.reward()
        return reply
      }
      pending.delete(reply.from)
      if (worth(reply) > worth(best)) best = reply
      if (doubts.includes(reply.result?.reason) && ++doubted === maxDoubts && unasked.length > 0) {
        unasked.length = 0
        this.#turn = Math.floor(Math.random() * (this.validators.length - 1)) // A fixed step could match a caller's cycle of questions.
      }
      // To leave a validator that has failed, for one that has not, never multiplies the load.
      const failsOver = unasked.length > 0 && !trusted(reply.from) && trusted(unasked[0])
      if (budget && !failsOver && !budget.allows()) unasked.length = 0
    }
    return best!
  }

  /** In a burst none is trusted, and the retry budget may allow one attempt only. So one that gave no reply comes after those that are slow. */
  #trustedFirst(): Validator[] {
    const rank = (v: Validator) => (trusted(v) ? 0 : v.unreached ? 2 : 1)
    const [preferred, ...rest] = this.validators
    const rotated = rest.map((_, i) => rest[(this.#turn + i) % rest.length])
    return [preferred, ...rotated].sort((a, b) => rank(a) - rank(b))
  }

  /**
   * Sends a call until a validator takes it or refuses it for good, or the signal aborts. When one fails, the next is asked. It is for
   * a call that waits for the agreed log. In a race that would count as slow, and turn checks away from a sound validator.
   */
  record(method: string, params: unknown, { copies, widenEveryMs, pauseMs }: Delivery, signal: AbortSignal): Promise<unknown> {
    const body = encodeRequest(method, params)
    const idle = this.#trustedFirst()
    const asked = new Set<Validator>()
    const ended = new AbortController()
    let widening: NodeJS.Timeout | undefined
    return new Promise((resolve, reject) => {
      let failure: unknown
      const askNext = async () => {
        const next = idle.shift()
        if (!next || signal.aborted || ended.signal.aborted) return
        try {
          if (asked.has(next)) await sleep(pauseMs, undefined, { signal: ended.signal })
          asked.add(next)
          resolve(await this.#post(next.url, body, this.timeoutMs))
        } catch (error) {
          if (definite(error) || signal.aborted) return reject(error)
          failure = error
          idle.push(next)
          void askNext()
        }
      }
      signal.throwIfAborted()
      // The first attempt is heard out, as it may succeed.
      signal.addEventListener('abort', () => failure && reject(failure), { signal: ended.signal })
      for (let k = 0; k < copies; k++) void askNext()
      if (widenEveryMs) widening = setInterval(askNext, widenEveryMs)
    }).finally(() => {
      ended.abort()
      clearInterval(widening)
    })
  }

  /** Says how long a race waits for its next reply, before it asks another validator or gives up on the stragglers. */
  #silenceMs(hedgeDebt: number, unasked: Validator[], pending: Validator[], best?: Reply): number {
    const hedgeMs = this.#hedgeMs()
    if (unasked.length > 0) return hedgeMs + (hedgeDebt < maxHedgeDebt ? 0 : unpaidMs)
    if (worth(best) > 0) return hedgeMs + 2 * Math.max(...pending.map(mayNeedMs))
    return this.timeoutMs
  }

  /** Tells a slow validator from a paused one, by a call that takes no work. One that has answered nothing since the last such call is not waited for. */
  #mayYetAnswer(validator: Validator): boolean {
    const { soundedAtMs = -Infinity, heardAtMs = -Infinity } = validator
    if (performance.now() - soundedAtMs < soundingMs) return true
    if (heardAtMs < soundedAtMs) return false
    validator.soundedAtMs = performance.now()
    this.#post(validator.url, encodeRequest('belay_node', []), this.timeoutMs).then(
      () => (validator.heardAtMs = performance.now()),
      () => {},
    )
    return true
  }

  #hedgeMs(): number {
    return Math.min(Math.max(3 * this.#usualMs, minHedgeMs), maxHedgeMs)
  }

  /** Is `ask`, and learns how long a reply should take. One stall must not leave the client patient for long. */
  async #timed(validator: Validator, body: string): Promise<Reply> {
    const began = performance.now()
    const reply = await this.ask(validator, body, this.timeoutMs)
    if (worth(reply) > 0) {
      validator.heardAtMs = performance.now()
      validator.lastTookMs = validator.heardAtMs - began
      if (4 * validator.lastTookMs >= 3 * mayNeedMs(validator)) validator.slowest = { tookMs: validator.lastTookMs, atMs: performance.now() }
      this.#usualMs += (Math.min(validator.lastTookMs, 2 * this.#hedgeMs()) - this.#usualMs) / 8
    }
    return reply
  }

  /** Puts a request to one validator. It never throws. */
  async ask(from: Validator, body: string, timeoutMs: number, signal?: AbortSignal): Promise<Reply> {
    const reply = await this.#post(from.url, body, timeoutMs, signal).then(
      (result): Reply => ({ from, result }),
      (error): Reply => ({ from, error }),
    )
    if (!signal?.aborted) from.unreached = worth(reply) === 0
    // A doubt concerns one chain or block, and says little about the validator.
    if (!signal?.aborted && unsure(reply) && !doubts.includes(reply.result?.reason)) distrust(from)
    if (this.validators.length === 1 && unsure(reply)) this.#redial.wanted = true
    return reply
  }

  async #post(url: string, body: string, timeoutMs: number, signal?: AbortSignal): Promise<unknown> {
    const headers: Record<string, string> = { 'Content-Type': 'application/json', ...this.headersFor(body) }
    if (this.#redial.wanted && performance.now() >= this.#redial.notBeforeMs) {
      this.#redial = { wanted: false, notBeforeMs: performance.now() + redialMs }
      headers.Connection = 'close'
    }
    const late = AbortSignal.timeout(Math.ceil(timeoutMs))
    if (signal) late.addEventListener('abort', () => {}) // With no listener of its own, Node 20 may collect it before it fires.
    const ended = signal ? AbortSignal.any([signal, late]) : late
    const response = await fetch(url, { method: 'POST', headers, body, redirect: 'manual', signal: ended })
    const { result, error } = (await response.json().catch(() => null)) ?? {}
    // An overloaded validator sends its error with status 503. With that status any other code is a gateway's own.
    if (error && (response.ok || (response.status === 503 && error.code === codes.retry))) throw new RpcRequestError({ body: JSON.parse(body), error, url })
    if (response.status === 401) throw new UnauthorizedError(`belay: ${new URL(url).host} gave HTTP 401: credentials refused`)
    if (!response.ok || result === undefined) throw new Error(`belay: ${new URL(url).host} gave HTTP ${response.status} and no result`)
    return result
  }
}

/** Says how long a validator's next reply may well take. */
function mayNeedMs({ lastTookMs, slowest }: Validator): number {
  return slowest && performance.now() - slowest.atMs < slowReplyCountsMs ? Math.max(lastTookMs, slowest.tookMs) : lastTookMs
}

function trusted(validator: Validator): boolean {
  return validator.distrustedUntilMs <= performance.now()
}

function distrust(validator: Validator) {
  validator.distrustedUntilMs = performance.now() + distrustMs
}

/** Gives a promise's value, or undefined if that takes too long. */
export function within<T>(ms: number, promise: Promise<T>): Promise<T | undefined> {
  let timer: NodeJS.Timeout
  const late = new Promise<undefined>((resolve) => (timer = setTimeout(() => resolve(undefined), ms)))
  return Promise.race([promise, late]).finally(() => clearTimeout(timer))
}
