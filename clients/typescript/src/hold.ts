// Having a validator hold checks. Over HTTP that takes four requests a second for each, so they share one WebSocket.
import WebSocket from 'ws'
import { type Cluster, type Reply, type Validator, within } from './cluster.js'
import { encodeRequest } from './wire.js'

/** Over HTTP a validator holds a check only this long at a time, and is given as long again to reply. So one that stops costs a second. */
const briefHoldMs = 500
/** No validator holds a check for longer. */
const maxHoldMs = 30_000
/** With this subprotocol a validator ends a hold once it becomes unsure. */
const protocol = 'belay.stream'
const heartbeatMs = 100
/** These count heartbeats, and not time, so that a stall of this process is not taken for the validator's. */
const maxSilentBeats = 10
const maxIdleBeats = 50
/** A proxy may pass no WebSockets. So once one has failed, its validator is asked over HTTP for this long. */
const httpAfterFailureMs = 5000

const holders = new WeakMap<Validator, Holder>()

/** Has a validator hold a check for up to a time. It returns nothing if the validator gives no answer. */
export async function hold(cluster: Cluster, from: Validator, question: object, forMs: number): Promise<Reply | undefined> {
  let holder = holders.get(from)
  if (!holder || performance.now() >= holder.replaceAtMs) holders.set(from, (holder = new Holder(from.url, cluster.headers)))
  if (holder.isOpen) {
    const result = await holder.hold(question, Math.min(forMs, maxHoldMs))
    return result ? { from, result } : undefined
  }
  const wait = Math.min(forMs, briefHoldMs)
  const reply = await cluster.ask(from, encodeRequest('belay_check', [{ ...question, wait }]), wait + briefHoldMs)
  return reply.error ? undefined : reply
}

/** One WebSocket, which lasts while it is used and its validator shows that it is fit. It keeps the process alive only while it holds checks. */
class Holder {
  replaceAtMs = Infinity
  #socket: WebSocket
  #heartbeat = setInterval(() => this.#beat(), heartbeatMs)
  #held = new Map<number, (result: unknown) => void>()
  #unsent: string[] = []
  /** A heartbeat has the ID 0. */
  #lastID = 0
  #silentBeats = 0
  #idleBeats = 0

  constructor(url: string, headers: Record<string, string>) {
    this.#socket = new WebSocket(url.replace(/^http/, 'ws'), protocol, { headers })
    this.#socket.on('upgrade', (response) => response.socket.unref())
    this.#socket.on('open', () => this.#unsent.splice(0).forEach((text) => this.#socket.send(text)))
    this.#socket.on('message', (text) => this.#hear(text.toString()))
    for (const event of ['error', 'close']) this.#socket.on(event, () => this.#end(httpAfterFailureMs))
  }

  get isOpen() {
    return this.replaceAtMs === Infinity
  }

  async hold(question: object, wait: number): Promise<unknown> {
    const id = ++this.#lastID
    const text = encodeRequest('belay_check', [{ ...question, wait }], id)
    const answered = new Promise((resolve) => this.#held.set(id, resolve))
    this.#heartbeat.ref()
    this.#idleBeats = 0
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(text)
    else this.#unsent.push(text)
    const result = await within(wait + briefHoldMs, answered)
    this.#held.delete(id)
    if (this.#held.size === 0) this.#heartbeat.unref()
    return result
  }

  #hear(text: string) {
    try {
      for (const { id, result } of [JSON.parse(text)].flat()) {
        if (id === 0 && result?.ready) this.#silentBeats = 0
        this.#held.get(id)?.(result)
      }
    } catch {
      this.#end(httpAfterFailureMs)
    }
  }

  // A ping would show only that the process lives, not that it follows the agreed log.
  #beat() {
    if (++this.#silentBeats > maxSilentBeats) this.#end(httpAfterFailureMs)
    else if (this.#held.size === 0 && ++this.#idleBeats > maxIdleBeats) this.#end(0)
    else if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(encodeRequest('belay_node', []))
  }

  #end(replaceInMs: number) {
    if (!this.isOpen) return
    this.replaceAtMs = performance.now() + replaceInMs
    clearInterval(this.#heartbeat)
    this.#socket.terminate()
    for (const release of this.#held.values()) release(undefined)
  }
}
